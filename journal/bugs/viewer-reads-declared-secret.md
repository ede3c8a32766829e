# A viewer read secrets in declared settings

A shard's report carried its whole spec, so anyone with the viewer's certificate or the dashboard's token read a key that was in `archive_command`.

The report now has values and access rules only for an operator. Hiding only what looks secret was rejected: an extension's setting, such as `app.jwt_secret`, looks like any other.
The exported method is the one that hides, so a new caller is safe by default.

It added 45 lines. The test is `TestOnlyAnOperatorReadsDeclaredValues`.

A later check found that a syntax error in a configuration file quotes the stray token, which reached viewers in an alert. The guard now leaves that out, and keeps the file and the line. The replica's log still has it.
The part "a secret" of `TestStandbyStartsFromTheLastFilesThatLoadedWhicheverHasAWrongLine` failed before that.

A server's refusal of an extension's setting quoted the value in the same way. That value and the error's detail are now left out too, which added 3 lines and removed 1.
`TestLastWordsNameTheCauseAndBlameOnlyTheData` failed before. The server's own settings that can hold a secret are commands, and it refuses no value of those.

A model that read the code found two more ways on MySQL. Drift quoted the declared value, and so did a refusal, such as that of a misspelt variable with its password.
Both now name only the setting. `TestDriftNamesTheSettingAndNotItsValue` and `TestARefusalNamesTheSettingAndNotItsValue` show them.
A server's refusal of a number, or of the name of a library, zone or character set, still quotes that, since the operator has no other way to see which one is wrong.
