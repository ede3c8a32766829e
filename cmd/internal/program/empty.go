package program

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// services are started by a service manager, whose files often pass an empty value for "none". Refusing that could keep one down after an upgrade.
var services = []string{"agent", "gateway", "host", "replica", "store"}

// refuseEmpty stops a command that was given an empty word, as an unset shell variable makes.
// The command would take it for no choice at all, and so act on any host, every group or another fleet.
func refuseEmpty(command *cobra.Command, args []string) (err error) {
	// Completion parses no flags, and is given the empty word under the cursor.
	if command.DisableFlagParsing || slices.Contains(services, command.Name()) {
		return nil
	}
	const remedy = "as from a shell variable that is not set: give it a value, or leave it out"
	if i := slices.Index(args, ""); i >= 0 {
		return fmt.Errorf("argument %d is empty, %s", i+1, remedy)
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if isEmpty(flag.Value) {
			err = fmt.Errorf("--%s has an empty value, %s", flag.Name, remedy)
		}
	})
	return err
}

func isEmpty(value pflag.Value) bool {
	if list, ok := value.(pflag.SliceValue); ok {
		return len(list.GetSlice()) == 0 || slices.Contains(list.GetSlice(), "")
	}
	return value.String() == ""
}
