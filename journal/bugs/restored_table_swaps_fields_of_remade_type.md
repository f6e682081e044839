# `restore --table` swapped the fields of a type that had been made anew

**Found by** an independent test of the fixes to recovery.

**How it showed.** A saved bay was shown as the tier, once another type with the fields in another order had taken the name.

**Cause.** `DumpedTypes::is_alike` compared only the number and the types of the fields.

**Fix.** It compares their names too, unless the type is known to be the same. The column is `text` if they differ.

**Siblings.** `retire --other-cluster` now refuses such a table.

**Cost.** A column whose type has only had a field renamed comes back as `text` too.

**Test.** The script of this name, and `the_fields_of_another_type_go_by_their_names`.
