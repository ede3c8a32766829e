# Locks waited up to 1.4 s when a store's new leader died at once

## Found by

`TestLockRidesThroughItsLeadersDeath`, which failed once in CI. A design review, by a model, traced it by delaying `fdatasync`.

## How it showed

With every second to fourth sync delayed by 105 to 180 ms, the test failed 3 of 78 times: nobody logged that the leader was silent.

## Cause

There were two. In the product, slowness elected a new leader, which then died. The ballot of that election still refused others for 300 ms, and a follower whose verdict was refused slept for a second.
In the test, slowness could also rightly depose the leader first, though the test took silence for the only way.

## Fix

A ballot names the leader that it is against (store/member/elect.go). A follower counts its mistakes in the background, and looks again at once, up to four times (silence.go).
The test's members now take no request for a slow one, and its assertion is unchanged. Accepting either log line would have hidden the product's bug.

## Cost

A leader that stays silent is asked up to four times as often for a moment.

## Test

`TestANewLeaderThatDiesAtOnceIsNotShieldedByItsOwnElection` and `TestTheWatchGoesOnAtOnceAfterAVerdict`. The first test passed 150 of 150 runs under the same delays.
