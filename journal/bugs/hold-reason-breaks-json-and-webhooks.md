# One byte of Latin-1 broke the JSON reports

## Found by

Outside checks of the clients and under stress, by models.

## How it showed

A hold's reason in Latin-1 made `status --json` and the dashboard fail during the hold, and `history --json` long after it. Its notice was never posted.

## Cause

The wire format takes any bytes, and protobuf's JSON only UTF-8.

## Fix

`api.JSON` replaces such bytes in any field. That also covers entries that are stored already, login names, and a database's errors.

## Cost

None.

## Test

`TestJSONSurvivesTextInAnotherEncoding` in api.
