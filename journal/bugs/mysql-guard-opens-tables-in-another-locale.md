# The guard's own connections gave tables a declared locale

A tester, a model, found that [loading the foreign keys](mysql-restarted-follower-skips-cascades.md) had caused it. The guard opened tables under a declared `lc_time_names`, and the server kept those for other sessions. Some rows then stored another month's name than their followers.

The guard's connections now have MySQL's defaults for that and for `max_points_in_geometry`. `TestTheGuardOpensTablesAsAnApplierWould` shows it. It costs nothing.
