package gate

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// A gate that stops leaves a file that says whose prompts its llama.cpp has cached, so that the next gate need not turn the cache off.

const cacheOwnerFormat = 1

type cacheOwnerRecord struct {
	Format int `json:"format"`
	upstream.CacheOwner
}

func (in *instance) cacheOwnerPath() string {
	return filepath.Join(in.gate.DataDir, "caches", fileName(in.gate.Machine.Engines[in.index].URL))
}

func (in *instance) inheritCache() {
	var record cacheOwnerRecord
	data, err := os.ReadFile(in.cacheOwnerPath())
	if err == nil && json.Unmarshal(data, &record) == nil && record.Format == cacheOwnerFormat {
		in.engine.InheritCache(record.CacheOwner)
		_ = os.Remove(in.cacheOwnerPath()) // one that stays stops matching at the engine's next task
	}
}

func (in *instance) recordCacheOwner(ctx context.Context) {
	const waitS = 1.0 // a hung engine must not hold up the gate's exit
	ctx, cancel := in.gate.Strain.WithTimeout(ctx, waitS)
	defer cancel()
	owner, known := in.engine.CacheOwner(ctx)
	if !known {
		return
	}
	data, err := json.Marshal(cacheOwnerRecord{Format: cacheOwnerFormat, CacheOwner: owner})
	if err == nil {
		err = writePrivate(in.cacheOwnerPath(), data)
	}
	if err != nil {
		in.gate.Log.Warn("the next gate will not use an engine's prompt cache", "engine", in.name(), "reason", err)
	}
}
