# A lost table failed all plans

**Found by** an outside test: `a-lost-table-fails-all-plans`.

**How it showed.** Once the only site of a placement was retired, every plan and the list of placements got 503, until that placement's tables were deleted.

**Cause.** A survey asks every table's groups for its size, and failed as a whole at a group with no site.

**Fix.** Such a group's shards have the size 0, for every caller. Plans leave its tables out with a comment, and propose no move to its placement.

**Cost.** None.

**Test.** `SurveyTest.aTableWhoseSitesAreAllRetiredIsLeftOutOfPlans`.
