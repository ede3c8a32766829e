# The Go client shed calls that had a very distant deadline

## Found by

A reading of the code, by a model.

## How it showed

In a test, a call with centuries to spare was refused for overload after a second, once one like it had been.

## Cause

Its time was doubled before it was divided, and overflowed.

## Fix

It is divided first. It costs nothing.

## Test

`TestACallWithADistantDeadlineIsNotShed` in client.
