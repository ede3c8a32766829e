# The documented recovery stopped at a function

An outside check, by a model, found it. A shard allows a function with no characteristics, and a plain server refused it with error 1418.

Readers now get such a function with `READS SQL DATA`, which MySQL takes only as advice. The shard's own replicas keep the definition as it was written.
`TestAPlainServerTakesTheFunctionsThatAConsumerGets` shows it. The cost is that the recovered function shows that label.

A function that says `MODIFIES SQL DATA` is left alone, since another label would be false. It still needs `log_bin_trust_function_creators`, as the steps say.
The log could set that variable, but a source should not change its readers' rules for privileges.
