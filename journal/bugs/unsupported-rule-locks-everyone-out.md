# One apply locked a group out, and all stayed green

## How it showed

A declared rule had `clientcert=verify-full`. The server parses that well, so the trial passed. The port can't apply the option and refuses every client that the rule might match. `status` said healthy.

## Fix

| Where | What |
| --- | --- |
| the fleet file | `apply` refuses the line before it changes anything. A trial alone was not enough, since a new group has no replica to try it on. |
| a trial | The same judgement of the server's own parse, which also knows quoted keywords. |
| a running replica | Any such rule raises an alert. If each rule that would admit somebody comes after one that refuses them all, the primary reports that it is shut, as it does when a real login of its own fails. |

A real login as a user is not possible: the guard has no user's password, and must not. Trying made-up clients against the rules was rejected, since it calls a shard shut whenever it fails to guess an address that is let in.
Comparing rules in pairs never does, and misses only rules that shut everyone out together.

It added about 190 lines.

## Tests

`TestALineThatThePortCannotHonourIsRefusedByName`, `TestRulesAdmitNobodyOnlyIfEveryAdmittingRuleIsHidden` and `TestAPrimaryWhoseRulesAdmitNobodySaysSo`.
