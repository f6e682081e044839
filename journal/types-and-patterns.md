# More types, JSON and regular expressions

**The problem.** Ordinary schemas use `varchar`, `char(n)`, `real`, `time` and `inet`, and ordinary queries search JSON and use regular expressions. We refused all
of these, or widened them: a `varchar` was reported as `text`, so an ORM that read its own table back saw another type than it had made.

## A value says how it compares

The engine sorts, groups, hashes and seeks by `Value`'s own order, and never looks at a type while it runs. Three of the new types do not compare as their text does:
`char(n)` ignores trailing spaces, `jsonb` takes `1.0` for `1.00`, and a `regclass` is a number.

| option | why not |
| --- | --- |
| Have the compiler wrap each comparison in a function | DISTINCT, GROUP BY, hash joins, IN, UNION and windows would each need it, and one that was forgotten would give a wrong answer. |
| Pass the type to every comparison | It costs the booking's comparisons too. |

So each has its own variant of `Value`. **What went wrong:** the first version made a value 32 bytes instead of 24, because two variants had a small field beside a pointer. The
test that pins the size caught it. Older rows hold JSON as plain text, and are converted as they are read.

JSON stays text, and an operator reads one level of it at a time. A tree would take about 16 times the memory of `[1,1,1,...]`.

## Regular expressions are our own

We wanted a library, and looked at what each would mean.

| library | why not |
| --- | --- |
| `regex`, `regex-lite` | They match as Perl does, and PostgreSQL as POSIX does. `substring('abc' from 'a\|ab')` is `a` for them and `ab` for it. They have no lookahead. |
| `regex-automata`, run for the longest match | That finds the match, but divides it among groups in Perl's way. A search cannot be stopped midway, so we would have to charge the worst case: pattern times text, for each match of a global replacement. |
| `fancy-regex`, PCRE | They backtrack, and also match as Perl does. |

All would need a parser for PostgreSQL's syntax in front of them, which is half of the work. The rest is an automaton that follows all paths at once and pays the
[meter](bounding-work.md) for each step. Back references are refused.

Of 20,000 random patterns with nested groups, lazy quantifiers and lookaround, 5 first differed from PostgreSQL 15. All had groups inside `{0,2}`, whose limit was ignored when the
match was divided. With that mended, 100,000 new ones gave one difference: PostgreSQL found the pattern too complex, and we answered.

## Formatting: refuse what we have not matched

`to_char` of a number and `to_date` have many rules that only PostgreSQL's behaviour defines. We took the common patterns and refuse the rest, and also any
input that PostgreSQL would have to guess at. Of 20,000 random numbers and patterns, 16,260 gave PostgreSQL's text and 3,740 were refused.

`differential sweep` now tries 259,119 expressions. 242,283 gave what PostgreSQL gives, and 15,076 were refused with `0A000`. Of the other 1,760, half were a wrong
type name in one message, since mended, and most of the rest are one error for another, as for `bigint <@ unknown`.
