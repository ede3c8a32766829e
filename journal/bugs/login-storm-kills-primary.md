# A storm of logins got a sound primary killed as hung

## Found by

An outside check of PostgreSQL's clients, by a model.

## How it showed

With 3,000 to 6,000 clients connecting again and again, and no fault, the primary's server was found hung after about 10 s, and the shard failed over.

## Cause

Each login asks the catalog two or three questions on the guard's one session. The probe queued behind all of them, and that wait counted against its timeout.

## Fix

Logins queue among themselves, so only one at a time waits for the session. A login whose session the port has ended asks nothing.

## Cost

None was measured. The logins' questions already ran one at a time.

## Test

`TestLoginsDoNotQueueAheadOfTheGuardsOwnQuestions`.
