# A read after ROLLBACK in one query escaped the gateway's bound

## Found by

The author of [the bound](gateway-picks-stale-standby.md), a model, who listed it as a limit. An outside check of PostgreSQL's clients, by a model, then found more forms.

## How it showed

`ROLLBACK; SELECT …` began a transaction on a standby that was past `--max-staleness`, and was answered. So did a read after `ROLLBACK AND CHAIN`, or after a lone Flush or Close message.

## Cause

The port looked only for the tag `COMMIT`, since `ROLLBACK TO` has the same tag as `ROLLBACK`. It also missed a tag that two reads split, and judged the standby only as the answer came, when it might have caught up. And it took any message for the start of a transaction, so one that began none used up the check.

## Fix

A `ROLLBACK` counts as the end of its transaction, unless that has a savepoint and the answer goes on with `RELEASE`, or ends inside a transaction in a session that never said `AND CHAIN`.
The standby is judged when the request comes, too, and at each request until one has begun a transaction.
The first version also ended a lone `ROLLBACK TO` that undid a setting, since the server reports that after the tag. An outside check found it.
The fix for that passed over a notice too, so `COMMIT; CALL …` could give a stale row in one. Another outside check, by a model, found that, and only a changed setting is passed over now.

## Cost

On a stale standby, `ROLLBACK TO s; SELECT …` in one request ends the session, though its transaction began in time.

## Test

`TestATransactionThatNoRequestBeganIsFoundInTheAnswers`, `TestARequestIsJudgedUntilOneHasBegunATransaction`, `TestACommitIsFoundThoughTwoReadsSplitIt` and `TestGateway/stale_standby`.
