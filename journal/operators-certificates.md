# A certificate for each operator

`init` issued one `operator.key`. The history said `LOGIN as operator`, where the login was whatever the command claimed, and to shut one person out meant a new key for all.
A certificate already named its holder, and agents already recorded that name. So what was missing was small: a list of people, `--as` on three commands, and a history of the commands that no agent carries out.

- **The list is in `cellmend.yaml`**, and not a flag of `init`, so that renewal, the alert on expiry and revocation work as for any other holder. The shared certificate is not issued once the list exists, or it could never be revoked for good.
- **The claimed login is dropped beside a person's name.** Otherwise bob could be recorded as `alice as bob`, and `history --by alice` would list it.
- **`apply`, `exec` and the store commands send an agent a note first.** They could write the history themselves, but the name would then be their own claim. They could go through an agent, but they must work when none does. A note is sent first so that a killed command leaves it, and names only those commands, so that none can pass for a switchover.
- **Store members log each change that an operator asks for**, by the certificate's name. That is the record when no agent answers, or when someone uses another client.
- **A note has a checksum of the file or the SQL**, and not its text, since viewers read the history.

The shared certificate sends no notes, so a fleet that lists nobody has the history that it had.
