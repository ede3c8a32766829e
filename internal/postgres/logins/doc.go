// Package logins follows clients' logins through the steps at which a replica can make them wait.
//
// A [Step] shows when logins have stopped getting past it, whatever the cause, so that reports go by what clients find.
// [Questions] lets a crowd of logins cost the guard's session about as much as one.
// [Searches] keeps callers that search for the primary in a loop from taking a swamped machine's processors.
// [Storm] lets some logins end in time when there are too many for all to.
package logins
