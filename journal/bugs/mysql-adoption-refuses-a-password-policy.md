# MySQL adoption refused a policy for passwords

A tester, a model, found it before any release had it. With `password_history` in `my.cnf`, `adopt` refused a setting named `password`, which the file did not have.

`mysqld --print-defaults` prints every option that begins with "password" as `--password=*****`. When it has hidden one, their values are now read from `mysqld --verbose --help`.
`my_print_defaults --show` hides nothing, but would be a second program to find, and must be told the server's groups.

`TestDataMeansTheSameInAShardAndAfterIt` shows it.
