# A MySQL server that had crashed on a wrong index counted as sound

A developer, a model, found it under a load with `JSON_SET` on long documents, an indexed virtual column, and deadlocks. The primary missed a row in that index, and failed an assertion.
It came back as a follower whose table had another checksum than the others', and could have led. That was seen once in two runs.

A plain 8.4.2 crashed in the same way under the same load, so the cause is in MySQL. An assertion after such a miss now counts as damage, and the replica takes a copy.
The miss alone does not, since every replica might have it. `TestACrashIsDamageOnlyAfterAWrongIndex` shows it.
