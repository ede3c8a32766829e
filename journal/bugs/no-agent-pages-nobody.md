# With every agent down, nothing paged

## Found by

An outside check of upkeep, by a model, reading the alert rules.

## How it showed

Under `promtool`, with every scrape failing, only the ticket `AgentDown` fired. A shard that lost its primary then would have stayed down with no page.

## Cause

Each paging rule reads a metric that an agent reports.

## Fix

`EveryAgentDown` pages once no agent has been scraped for 30 s.

## Cost

One more rule to load.

## Test

"it pages when no agent is left to report" in monitoring/alerts_test.yml. The test of the tickets gained a second agent, which is up.
