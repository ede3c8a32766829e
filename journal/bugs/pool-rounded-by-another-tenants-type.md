# A pooled session's 1.25 became 1

An outside check, by a model, found four ways: a tenant that was added later, `"$user"` in a function's path, a cursor's argument, and `SET LOCAL search_path`.
It also got an earlier client's time from `' now'` in a function.

PL/pgSQL keeps a variable's type for the backend's life, and plans until they are discarded. The pool read declarations and literals to guess when that mattered.

A backend now has one role and search path for life. It serves nobody else after a function that names an ambiguous type, or after lasting DDL. Every change of hands discards all plans.
[The design](../five-rules-for-the-pool.md) has the cost. `TestNoCacheOfABackendCarriesOneSessionsRightsOrStateToAnother` shows it.
