package disk

import (
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadText reads a file that a person may have saved, and returns it in UTF-8 with no byte order mark.
func ReadText(path string) ([]byte, error) {
	saved, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer saved.Close()
	return DecodeText(saved)
}

// DecodeText is ReadText for what comes through a pipe.
func DecodeText(saved io.Reader) ([]byte, error) {
	return io.ReadAll(transform.NewReader(saved, unicode.BOMOverride(transform.Nop)))
}
