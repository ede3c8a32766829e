# Adopted data with a prepared transaction never served

An outside check, by a model, found it. A prepared XA transaction brought its old GTID back at each start, and the guard took that for damage.

Adoption now refuses such data, and says how to settle it. `TestAdoptedDataHasNothingThatGoesRoundTheLog` follows that advice to a serving shard.

The test fails without the fix, and passes on MySQL 8.4 and 9. The check that found the bug passes on 8.4.
Speed was not measured.
