# The documented recovery stopped at a function

An outside check, by a model, found it. A shard allows a function with no characteristics, and a plain server refused it with error 1418.

The steps now name the settings that the plain server needs. No code changed, and no Go test shows it.

Speed was not measured.
