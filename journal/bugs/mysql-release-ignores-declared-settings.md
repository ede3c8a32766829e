# `release` applied the log without the declared settings

A tester, a model, declared `innodb_ft_min_token_size = 2`. The released full-text index lacked the short words of the last rows.

Its server now starts with the replica's stored declaration, and then any `--set`. `TestAReleaseAppliesTheLogWithTheDeclaredSettings` shows it.
