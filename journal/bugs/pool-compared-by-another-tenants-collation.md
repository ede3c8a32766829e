# A pooled function compared by another tenant's collation

A check by a model, which had not written the pool, gave two tenants a collation of one name. Each called a shared function under `SET LOCAL search_path`.
The second was told that `'A' = 'a'`, by the first one's collation. A tenant's type that hid one of the server's, such as `money`, was missed in the same way.

PL/pgSQL looks up a variable's type and its collation once in each backend. The pool looked only for names that several of the database's own types have.

Collations now count too, and so do the server's types. A backend that has run a function with such a name serves no other session, and a new collation retires backends as other DDL does.
A table that has the name of one of the server's types, such as `line`, counts only in a function's declarations, or all its users would lose the pool.

Three cases of `TestNoCacheOfABackendCarriesOneSessionsRightsOrStateToAnother` show it.
