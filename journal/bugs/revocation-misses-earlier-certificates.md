# Revoking missed a holder's earlier certificates

## Found by

The project's own docs, which admitted it.

## How it showed

If `NAME.old` was absent, `init --revoke NAME` listed only the present certificate, and an earlier one still got in.

## Cause

A revocation list names serial numbers, and nothing else recorded the earlier ones.

## Fix

Each entry also carries its certificate's names, as an extension that other programs pass over. It covers every certificate of that authority and holder that began before one issued at the revocation would.

An own authority's list that is overdue now raises the certificate alert. Its signature is the subject of [another file](unsigned-revocation-list-is-obeyed.md).

## Cost

A certificate that someone else signs with the same key after the revocation must not be backdated by more than a day.

## Test

`TestRevokingAHolderCoversEarlierCertificatesThatNobodyKept` and `TestARevocationListCountsOnlyOnceItIsOverdue` in internal/pki.
