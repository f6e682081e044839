# Every check of `tests/promises`, at `15dc0048`

CI does not run these, and some had not been run since the default scope became `'all'`. Of 84, 77 passed, on a machine with a load of 100 to 270. None of the rest showed a lost write or a wrong row.

| check | what happened | now |
| --- | --- | --- |
| `copy_answers`, `replace_machines`, `disk_faults`, `power_loss` | Their own queries got a rightful `55T03`. The first does at `d253b174` too. | They name their owners or their scope, or hold the copies. All but `power_loss` were run again, and pass. |
| `carried_power` | Two requests that their lost port had never answered got `55T07` at the heir, as the manual says. | It accepts that only for an unanswered request that was first sent to the port in its last moments. An independent reader found the first version of that too wide, and the other changes as strict. |
| `saved_positions_minio` | `minio` was not on the path. | Unchanged. In a folder, all 100 positions equalled the record. |
| `woven_reseeded` | No reseed came about. | Unchanged. |

`carried.py` used to accept `55T03` at any time. It now does so only for the retired port's rows, once the retirement has begun.
`roles_and_ports.py` also accepts `57014` for a dropped role's statement, which the manual promises.

After the last change to the product, at `91cf2b43`, only `mixed_two_lanes`, `mixed_carried` and `verify` were run to their end. They passed, as did `tests/upgrade/from` with the real `d253b174`.
