# `apply` or `retire` was told of a refusal, and the change began after the heal

**How it showed.** In a review of the control log.

**Cause.** A request is given up after 20 s. But if its site was cut off just after it had proposed the first step, some site has accepted that step,
and sees to it that the number is decided once a majority is back. The operator heard only "refuses the change: the sites have not agreed on it".

**Fix.** Paxos cannot take a proposal back. So the answer now says that the sites may still agree on it, and where to look.

**Test.** `an_operator_is_never_told_that_a_change_is_refused_which_then_takes_effect`.
