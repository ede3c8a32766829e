package program

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"cellmend/internal/pki"
)

// AsFlag adds --as to a command, and returns what names the certificate to use.
func AsFlag(command *cobra.Command) func() string {
	flag := command.Flags().String("as", "",
		"the `certificate` to use: your own as an operator, or viewer, which can change nothing (default $CELLMEND_AS, or operator)")
	return func() string { return cmp.Or(*flag, os.Getenv("CELLMEND_AS"), pki.Operator) }
}
