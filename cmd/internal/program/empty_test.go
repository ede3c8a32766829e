package program

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestAnEmptyWordStopsAnyCommandButAService(t *testing.T) {
	for line, want := range map[string]string{
		"replace|a1":                     "",
		"replace|a1|--to|h1|--spare|h2":  "",
		"replace|a1|--to|":               "--to has an empty value",
		"replace|a1|--to=":               "--to has an empty value",
		"replace|a1|--spare|":            "--spare has an empty value",
		"replace|a1|--spare|h2,":         "--spare has an empty value",
		"replace|":                       "argument 1 is empty",
		"store|--to|":                    "",
		"store|reopen|--to|":             "--to has an empty value",
		cobra.ShellCompRequestCmd + "||": "",
	} {
		ran := false
		command := func(name string) *cobra.Command {
			c := &cobra.Command{Use: name, Run: func(*cobra.Command, []string) { ran = true }}
			c.Flags().String("to", "", "")
			c.Flags().StringSlice("spare", nil, "")
			return c
		}
		root, store := Root("cellmend", "", ""), command("store")
		store.AddCommand(command("reopen"))
		root.AddCommand(command("replace"), store)
		root.SetArgs(strings.Split(line, "|"))
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		if err := root.Execute(); want == "" && err != nil || want != "" && (ran || !strings.Contains(fmt.Sprint(err), want)) {
			t.Errorf("%q: ran=%t, with the error %v", line, ran, err)
		}
	}
}
