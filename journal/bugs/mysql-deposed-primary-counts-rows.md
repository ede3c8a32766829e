# A deposed MySQL primary could give a wrong count of changed rows

The docs admitted it. Within a transaction, the answer to a write that changed rows rested on the lease alone. A machine whose clock had stood still could give it after another primary had changed those rows.

That answer now needs what a read needs. `TestADeposedPrimaryAnswersNothingThatCounts` shows it. Each such write waits for a round trip to a follower, unless the group has `reads: lease`. The time was not measured.
