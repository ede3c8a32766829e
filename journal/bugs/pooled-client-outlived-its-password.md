# A pooled client with a leaked password could not be thrown out

An outside check, by a model, changed a password and terminated the role's backends. The old clients went on writing.

All sessions of a login used the latest password's key, so new backends logged in for them. The key is now part of what tells backends apart.
The cost is that a client of the old password ends once its backends have gone, also if the same password was merely set again.

`TestAPooledClientOfAnOldPasswordEndsWithItsBackends` shows it.
