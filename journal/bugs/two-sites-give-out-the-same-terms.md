# Two sites could give out the same terms

## Found by

A model, by reading, while it [fixed a split of the global store](restored-store-splits-fleet.md).

## How it showed

In a test, two sites that were cut off from each other restored the global store in one second, and began an era. Both then gave out the same terms.

## Cause

An epoch comes from the clock, and nothing else in a term differed.

## Fix

Each region now opens the global store only in epochs of its own: of n regions, in the order of their names, the ith has every nth from i. It waits for that epoch's second to pass.
A promotion keeps the epoch's number, so the two sites' terms differ, and the store with the later epoch stays open when they meet. No format changes, and terms still count from 1.

The sites must list the same regions. A command goes by the region of the store's first member, which an external store does not name, so there only agents choose.

## What failed

e8546136 had each site count its terms from 10,000 times its cell's place in the fleet, and was undone.
PostgreSQL's timeline follows that count, and a standby asks for the history of every timeline in between. So after a promotion followers did not advance, and the archive stalled.

## Test

`TestTwoSitesThatOpenedTheirStoresInOneSecondGiveOutDifferentTerms`. The 16 cases in `cases/fixed` that promote a site or restore its store passed, once each.

## Cost

In a fleet of n regions, a reopening takes up to n - 1 s longer.
