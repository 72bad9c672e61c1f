package node

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/textfile"
)

// configFile follows the versions of the config file, to tell an edit from a write that has stalled or died.
type configFile struct {
	path string

	text []byte
	info fs.FileInfo
	err  error
	// renamed is set if the text came as a new file, and was not written over the last.
	renamed bool

	accepted []byte
	// acceptedDigests has every version that was taken up. A return to one of them is a rollback, and not a stalled write.
	acceptedDigests map[string]bool
}

func newConfigFile(path string, loaded *config.Config) *configFile {
	f := &configFile{path: path, acceptedDigests: map[string]bool{}}
	f.reread()
	f.accept(loaded)
	return f
}

// reread reports whether the text has changed.
func (f *configFile) reread() (changed bool) {
	text, err := os.ReadFile(f.path)
	info, _ := os.Stat(f.path) // The read says why not.
	changed = !bytes.Equal(text, f.text)
	if changed {
		f.renamed = f.info != nil && info != nil && !os.SameFile(f.info, info)
	}
	f.text, f.info, f.err = text, info, err
	return changed
}

func (f *configFile) load() (*config.Config, error) {
	if f.err != nil {
		return nil, f.err
	}
	next, err := config.Read(f.path, bytes.NewReader(f.text))
	if err == nil && !f.acceptedDigests[next.Digest] && textfile.CutShort(f.accepted, f.text, f.renamed) {
		return nil, fmt.Errorf("%s has lost its end, as if a write had stopped; if that is meant, make %q its last line",
			f.path, textfile.EndMark)
	}
	return next, err
}

func (f *configFile) accept(c *config.Config) { f.accepted, f.acceptedDigests[c.Digest] = f.text, true }
