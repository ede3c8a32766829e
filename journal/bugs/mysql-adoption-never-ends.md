# A MySQL adoption hung, or left a shard that never started

A tester, a model, found both. With the component `validate_password`, the server refused the guard's account, and `adopt` waited for ever to log in.
Data whose redo log was disabled was adopted, and could then give no copy.

The guard's password now has every kind of character, and `adopt` enables the redo log. `TestDataWithAPolicyForPasswordsAndNoRedoLogIsAdopted` shows both.
The first fix missed that the account was created with no password, which the component refuses too.
