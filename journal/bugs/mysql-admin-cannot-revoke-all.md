# MySQL's admin could not revoke all privileges

An outside check, by a model, found that `REVOKE ALL PRIVILEGES, GRANT OPTION` got error 3879. So did `REVOKE INSERT ON *.*`, even of what `admin` had just granted.

`admin` has a partial revoke on the schema `mysql`, where a write could grant anything. MySQL lets no such account revoke those privileges on all databases.
To rewrite the statement as several narrower ones would not do, since the global one among them fails in the same way.

The server gets the statement first, and checks the client's privileges and that no target is a system account. If it then fails with just that error, for `admin` and that schema, the guard runs the same text.
That takes only privileges away, from accounts that `admin` could drop. The text must be one statement that every session reads alike, and must not name `CURRENT_USER` or the guard's account.
Within a procedure or a longer command it still gets the error, and changes nothing.

`TestTheAdministratorCanRevokeWhatItHasGranted` shows it.
