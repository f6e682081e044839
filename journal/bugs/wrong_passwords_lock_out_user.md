# Guessers at a user's own address keep that user waiting

**Open** (P109). No cure is known that keeps the limit on guesses.

**How it shows.** 150 connections send wrong passwords for one user. The right password, from the same address and to the same node, waits for
over 20 s. Other users at that address wait at most 250 ms for each name that is being guessed, and other addresses do not wait at all.

**Cause.** A wrong password holds up the next check of that address and user by 250 ms (`front/src/protocol/guesses.rs`), so the right one stands behind
150 of them.

**Why it stays.** Until its proof is checked, the user's login has the same address, name and messages as a guess. So whatever order the node picks
among them, a guess is as likely to be checked next as the login is. With *n* guesses waiting and *r* checks a second, the login can expect to wait
*n*/2*r* seconds or more, and the attacker chooses *n*. Checking at once and delaying only the refusals does not help: a guesser takes a short silence for
a refusal, and so has no limit. A higher *r* would pass the script, and fail with more guessers. Give terminals addresses of their own, or put the
limit in the proxy that they share.

**Test.** `tests/defects/security/wrong_passwords_lock_out_user.py`, which is expected to fail.
