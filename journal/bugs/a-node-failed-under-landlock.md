# Under Landlock, each replica's first start in a node failed

The builder of nodes had listed it, and a model that had not written the code mended it. It is in `1cc90d75`, with nodes turned on.

A server that Landlock confines needs a guard with a process to itself. Each replica learned that only in the node, failed, and was started again alone. The same came back an hour later, at its next start.

The PostgreSQL program now confines a trial command in namespaces before it becomes a node, and exits if it can't. Its host then starts replicas alone, as it does for any program that does not become a node.
The trial builds real walls, since Ubuntu's rules let a namespace be made and then refuse its mounts.

In `cases/fixed/node-fails-under-landlock`, six replicas of six had failed once, and now none does.
