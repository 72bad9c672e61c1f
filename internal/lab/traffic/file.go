package traffic

import (
	"bufio"
	"compress/gzip"
	"fmt"
	"io"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// openFile opens a trace or a log, gzipped or not.
func openFile(path string) (io.ReadCloser, error) {
	file, err := scenario.Open(path)
	if err != nil {
		return nil, err
	}
	buffered := bufio.NewReaderSize(file, 1<<16)
	var text io.Reader = buffered
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" {
		text, err = gzip.NewReader(buffered)
		if err != nil {
			_ = file.Close()
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return struct {
		io.Reader
		io.Closer
	}{text, file}, nil
}
