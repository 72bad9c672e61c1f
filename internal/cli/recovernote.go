package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
)

// A manifest outlives the decision that it was written for: a rollback, or a value that is left set, runs its Job again. So
// a Job that shows a volume leaves a note there, and a Job recovers only from the position in that note, once.

const recoveryNoteFile = "recovery-note.json"

type recoveryNote struct {
	// Position is the one last shown, by the revision ShownBy.
	Position string `json:"position"`
	ShownBy  uint   `json:"shown_by"`
	// RecoveredBy lists the revisions that have recovered. Rolling back through both steps must not count as a new decision.
	RecoveredBy []uint `json:"recovered_by"`
}

// readRecoveryNote takes a note that cannot be read for none, which allows no recovery.
func readRecoveryNote(dir string) (note recoveryNote) {
	data, err := os.ReadFile(filepath.Join(dir, recoveryNoteFile))
	if err != nil || json.Unmarshal(data, &note) != nil {
		return recoveryNote{}
	}
	return note
}

func (n recoveryNote) save(dir string) error {
	data, err := json.Marshal(n)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(dir, recoveryNoteFile), data, 0o600, renameio.WithTempDir(dir))
}

// check says why a revision may not recover from a position, or returns nil. Tools that only render the chart give every
// manifest the same revision, so the revision that showed the position may always recover from it.
func (n recoveryNote) check(position string, revision uint) error {
	const remedy = ", so nothing was changed: to recover, unset controller.recoverFrom, read every controller's position, and set it again"
	switch {
	case position != n.Position:
		return errors.New("this data is at " + position + ", which is not the position that was last shown" + remedy)
	case revision < n.ShownBy || revision != n.ShownBy && slices.Contains(n.RecoveredBy, revision):
		return fmt.Errorf("revision %d was made for an earlier recovery"+remedy, revision)
	}
	return nil
}
