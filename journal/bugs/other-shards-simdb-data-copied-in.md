# A simdb replica continued another shard's data

## Found by

A model, reading simdb after an outside check had shown the like for PostgreSQL.

## How it showed

In a test, a replica that was started on another shard's `data-N` directory called it sound.

## Cause

Only the guard's file beside that directory named the shard, and logs are matched by term and index.

## Fix

Each `data-N` has a file `owner`. A replica that finds another shard's name there counts as damaged, and is reseeded. Data from 0.1 or 0.2 gets the file at its first start.

## Cost

16 KiB for each replica. Single log files that are copied in while a replica is stopped are still judged by position alone.

## Test

`TestAnotherShardsDataIsNeverContinued`.
