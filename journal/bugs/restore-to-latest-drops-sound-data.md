# A restore to `latest` gave up writes that replicas still had

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** `restore --to latest` is for a shard that has lost its data. It also ran when the agents could not reach a primary that went on serving, and lost 795 of 798 rows.
And it ran on a held shard whose primary had died, though both followers had every write.

**Why.** Only the command checked, and only whether it saw a primary serve. Silence passed for a loss. In the same way `--lost` gave up whichever member missed the agent's one question.

**The fix.** The agent checks the consent before the lock, and again on the answers to the fence. The command makes the same checks before it asks.

- `latest` is refused if any replica, member or not, has a longer log of the same history, and any has sound files.
- It is refused while a member or an observer is silent, unless `--lost` gives that one up, or while a replica is in touch with a silent primary.
- `--lost` covers only the members that the command named, and is refused if one has since taken part in a new term.

The first version passed over silent observers, and a tester, a model, lost a site's writes that way.
Logs with no sound files anywhere do not stop it, since that is the loss which it is for. A time can still be given in every case.

**Cost.** `latest` with a dead member now needs `--lost`. A refusal at the fence leaves the shard to the next term change. Not measured.

**Test.** `TestARestoreReplacesNoLogUntilEveryWriteQuorumIsFenced`, in the rows that speak of the archive or the operator.
