// Package syntax reads SQL into tokens and statements, by the rules of MySQL's own scanner.
//
// It has no grammar, since the server refuses what is malformed. journal/mysql-screen.md says which parsers were tried.
package syntax
