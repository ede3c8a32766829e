package program

import (
	"bytes"
	"encoding/json"
	"io"

	"google.golang.org/protobuf/proto"

	"cellmend/api"
)

// PrintJSON writes a message, or any other value, as one indented document.
func PrintJSON(w io.Writer, value any) error {
	if message, ok := value.(proto.Message); ok {
		encoded, err := api.JSON(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(encoded)
	}
	var document bytes.Buffer
	encoder := json.NewEncoder(&document)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	_, err := document.WriteTo(w)
	return err
}
