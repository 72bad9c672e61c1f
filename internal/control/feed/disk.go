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
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/ebbgate/ebbgate/internal/base/pki"
)

const (
	rosterFile = "roster.bin"
	// siteFile names the authorities that the node trusted when it last started.
	siteFile = "site"
)

// retryS is how soon a roster that could not be saved is tried again.
const retryS = 1.0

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
	err := h.claimStateDir()
	var data []byte
	if err == nil {
		data, err = os.ReadFile(path)
	}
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

// claimStateDir removes files that a node of another site has saved. That site's plan would look like one that this
// site's controllers have lost. A controller's directory is exempt: its ledger says which site it belongs to, even after
// a change of authority.
func (h *holder) claimStateDir() error {
	if h.Identity.Role == pki.Controller {
		return nil
	}
	path, trusted := filepath.Join(h.StateDir, siteFile), h.Identity.TrustedSites()
	text, _ := os.ReadFile(path) // Files with no site are from an earlier release.
	sites := strings.Fields(string(text))
	if slices.Equal(sites, trusted) {
		return nil
	}
	if len(sites) > 0 && !slices.ContainsFunc(sites, func(site string) bool { return slices.Contains(trusted, site) }) {
		h.Log.Warn("the data directory was last used by another site, so its saved files are removed", "dir", h.StateDir)
		for _, name := range []string{planFile, rosterFile, witnessFile} {
			if err := h.remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	if os.MkdirAll(h.StateDir, 0o700) == nil { // If it cannot write this, its other saves fail too, and say so.
		_ = renameio.WriteFile(path, []byte(strings.Join(trusted, "\n")+"\n"), 0o600)
	}
	return nil
}

// save writes a cache file, and reports whether it succeeded. After a failure the caller must try again, and status warns
// meanwhile.
func (h *holder) save(name string, data []byte) bool {
	err := os.MkdirAll(h.StateDir, 0o700)
	if err == nil {
		err = renameio.WriteFile(filepath.Join(h.StateDir, name), withChecksum(data), 0o600)
	}
	if err == nil {
		err = h.syncStateDir()
	}
	if err == nil {
		h.unwritten.Delete(name)
	} else if _, known := h.unwritten.Swap(name, true); !known {
		h.Log.Warn("cannot save a file; trying again", "file", name, "error", err)
	}
	return err == nil
}

// remove deletes a cache file durably. Unlike save, it works on a full disk.
func (h *holder) remove(name string) error {
	if err := os.Remove(filepath.Join(h.StateDir, name)); err != nil {
		return err
	}
	return h.syncStateDir()
}

// syncStateDir keeps a loss of power from bringing back a file that was replaced or removed.
func (h *holder) syncStateDir() error {
	dir, err := os.Open(h.StateDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// Problems says whether a file cannot be saved.
func (h *holder) Problems() []string {
	for range h.unwritten.Range {
		return []string{"it cannot write to its data directory, so after a restart it will need a running controller; its log says why"}
	}
	return nil
}

func (h *holder) loadRoster() { h.load(rosterFile, h.takeFirstRoster) }

// saveRosters saves each new roster in the background, so that no plan waits for the disk.
func (h *holder) saveRosters(ctx context.Context) {
	for h.StateDir != "" && h.unsaved.wait(ctx) {
		if !h.save(rosterFile, h.View().roster.bytes) && h.Clock.Sleep(ctx, retryS) {
			h.unsaved.raise()
		}
	}
}
