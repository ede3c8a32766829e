# A whole copy spread a zeroed page

## Found by

An outside check, by a model.

## How it showed

A standby with a zeroed page gave a copy. The receiver never found it, and led without those rows.

## Cause

A copy passed any page of zeros, and did not carry the list of pages in use.

## Fix

The source notes each page that it reads as zeros. One that is in use, and that the log neither writes nor cuts off since the copy began, is a loss of the source's, and the copy fails. The copy also carries the list.
Carrying it alone would have had the receiver copied again and again from a source that had yet to notice. A primary whose damage an operator has accepted still gives copies.

## Cost

The source reads the log from its stored list up to the copy's checkpoint once more. Not measured.

## Test

`TestAZeroedPageIsNotCopied` and `TestACopyKnowsWhichPagesAreInUse`.
