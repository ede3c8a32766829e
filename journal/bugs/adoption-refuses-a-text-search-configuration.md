# Adoption refused a text search configuration with no schema

## Found by

A tester, a model, before any release had the check.

## How it showed

With `default_text_search_config = 'english'`, `inspect` and `adopt` said that the files gave another value, and asked for a reload. That did not help.

## Cause

The server shows the value as its file has it, but adds the schema when a session sets it. Only the file's side of the comparison was spelt by a session.

## Fix

Where the two differ, the server's own value is spelt too. What is kept stays as written, since each database may find another configuration under that name.

## Test

`TestAdoptionAcceptsATextSearchConfigurationWithNoSchema`.

## Cost

One more round trip for each setting that differs.
