// Package exchange follows a client's commands and its server's answers, and says what each answer needs of the read gate.
//
// It reads the first word of a statement and the first bytes of each packet. The answer to a SELECT is a read.
// The answer to a BEGIN, or to a write within a transaction that changed rows, promises nothing yet. Any other may acknowledge a commit.
// Each command must wait until the last is answered. If it loses the thread, every later answer counts as a commit's.
package exchange
