# An heir confirmed a write to a group's row that existed nowhere

**Who found it.** An independent test of standbys.

**How it showed.** A port wrote a group's row while the other member was down, and was lost. Its standby gave the repeat the first answer.

**Cause.** The id went to the standby, and the row only to the member.

**Fix and cost.** The standby's [receipt](repeat_at_heir_doubles_surviving_effect.md) names the group's rows. An heir that holds them runs the request again. Any other gives `55T07` if their copy may end before it.

**Test.** `tests/defects/takeover/heir_confirms_lost_write_to_group.py`.
