package cli

import (
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/profiles"
)

const profileLookPeriod = 2 * time.Second

// profileWatch notices that a profile's file no longer has what a gate started with.
type profileWatch struct {
	inUse map[string]model.Profile
	found atomic.Value
	// sound has each file's text when it last gave the profile in use. Parsing it at each look would be 3% of an idle gate's CPU.
	sound map[string]string
}

func newProfileWatch(engines []config.Engine) *profileWatch {
	w := &profileWatch{inUse: map[string]model.Profile{}, sound: map[string]string{}}
	for _, engine := range engines {
		if filepath.Ext(engine.Profile) != "" { // a built-in profile cannot change
			w.inUse[engine.Profile], _ = profiles.Load(engine.Profile) // look says why not
		}
	}
	return w
}

func (w *profileWatch) look() {
	var found []string
	for _, path := range slices.Sorted(maps.Keys(w.inUse)) {
		text, _ := os.ReadFile(path) // Load says why not
		if len(text) > 0 && string(text) == w.sound[path] {
			continue
		}
		if profile, err := profiles.Load(path); err != nil {
			found = append(found, "could not restart, since the profile "+filepath.Base(path)+" no longer loads")
		} else if !reflect.DeepEqual(profile, w.inUse[path]) {
			found = append(found, "needs a restart to take up the change to the profile "+filepath.Base(path))
		} else {
			w.sound[path] = string(text)
		}
	}
	w.found.Store(found)
}

// problems never waits for a disk, since each report to the leader calls it.
func (w *profileWatch) problems() []string {
	found, _ := w.found.Load().([]string)
	return found
}
