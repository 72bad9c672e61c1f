package feed

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

const rosterFile = "roster.bin"

// checksumMark begins each saved file.
const checksumMark = "\xffebbgate"

func withChecksum(data []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte(checksumMark), crc32.ChecksumIEEE(data)), data...)
}

func checked(file []byte) ([]byte, error) {
	data := file[min(len(checksumMark)+crc32.Size, len(file)):]
	if !bytes.Equal(file, withChecksum(data)) {
		return nil, errors.New("it fails its checksum")
	}
	return data, nil
}

// load hands a saved file to use. The files are only caches, so a bad one is passed over.
func (h *holder) load(name string, use func([]byte) error) {
	if h.StateDir == "" {
		return
	}
	path := filepath.Join(h.StateDir, name)
	data, err := os.ReadFile(path)
	if err == nil {
		data, err = checked(data)
	}
	if err == nil {
		err = use(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.Log.Warn("starting without a saved file", "path", path, "error", err)
	}
}

func (h *holder) save(name string, data []byte) error {
	if err := os.MkdirAll(h.StateDir, 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(h.StateDir, name), withChecksum(data), 0o600)
}

func (h *holder) loadRoster() {
	h.load(rosterFile, func(data []byte) error {
		roster, err := unpackRoster(data)
		h.change(func(view *View) bool {
			if err != nil || view.roster != nil {
				return false
			}
			view.setRoster(roster)
			return true
		})
		return err
	})
}

// saveRosters keeps the disk off the path that plans take.
func (h *holder) saveRosters(ctx context.Context) {
	for h.StateDir != "" && h.unsaved.wait(ctx) {
		if err := h.save(rosterFile, h.View().roster.bytes); err != nil {
			h.Log.Warn("cannot save the roster; a restart will need a controller", "error", err)
		}
	}
}
