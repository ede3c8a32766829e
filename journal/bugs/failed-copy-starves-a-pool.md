# Sessions that idled after a failed COPY starved their pool

## Found by

A model that had not written the code. It ran 60 clients with pipelines, cancels and failing copies over a pool of four, through a gateway.

## How it showed

Three of four planned moves took over 5 s, and ended requests that were only waiting for a backend. Once the clients stopped sending, others waited 30 s for each request.

## Cause

libpq sends a Sync before the data of a `COPY` in the extended protocol. If the `COPY` fails, nobody knows whether the server has skipped that Sync until it answers the next command.
So the session rightly kept its backend, but that still counted toward the pool's size. A few idle clients could hold every place for ever.

## Fix

Such a backend is pinned until the session's next transaction ends, which frees its place.
