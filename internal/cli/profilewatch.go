package cli

import (
	"maps"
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
}

func newProfileWatch(engines []config.Engine) *profileWatch {
	w := &profileWatch{inUse: map[string]model.Profile{}}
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
		if profile, err := profiles.Load(path); err != nil {
			found = append(found, "could not restart, since the profile "+filepath.Base(path)+" no longer loads")
		} else if !reflect.DeepEqual(profile, w.inUse[path]) {
			found = append(found, "needs a restart to take up the change to the profile "+filepath.Base(path))
		}
	}
	w.found.Store(found)
}

// problems never waits for a disk, since each report to the leader calls it.
func (w *profileWatch) problems() []string {
	found, _ := w.found.Load().([]string)
	return found
}
