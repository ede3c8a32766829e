# MySQL adoption changed what data means

An outside check, by a model, found it. A server on a host at UTC+9 was adopted as +00:00, so a token with 10 minutes left had 549. `my.cnf` and `SET PERSIST` were dropped with no word,
and `release` and `backup` left the shard's zone and settings behind.

[Adoption now keeps each setting that can change a result, or refuses](../mysql-adopted-settings.md), and the way back persists them.
`TestDataMeansTheSameInAShardAndAfterIt` and `TestAnAdoptionThatMightChangeAMeaningIsRefused` show it.
