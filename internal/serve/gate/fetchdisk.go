package gate

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

const fetchFormat = 1

// fetchRecord is what a later gate needs to find out whether a fetch has ended. It has nothing of the prompt.
// One with no CallID is never saved. It stands for whatever fetches an earlier gate may have left with no record.
type fetchRecord struct {
	Format   int             `json:"format"`
	Endpoint chat.Endpoint   `json:"endpoint"`
	CallID   string          `json:"call_id"`
	Rank     *int            `json:"rank"`
	Params   json.RawMessage `json:"kv_transfer_params"`
	// PromptTokens is 0 if it is not known.
	PromptTokens int `json:"prompt_tokens,omitempty"`
	// EngineStartedUnix is 0 if the engine does not say.
	EngineStartedUnix int64 `json:"engine_started_unix"`
	// These are set in a worker's record of a context, and name the decoder that it was made for.
	DecoderGate  string `json:"decoder_gate,omitempty"`
	DecoderIndex int    `json:"decoder_index,omitempty"`
}

// fetchDisk is a directory with a file for each of a decoder's open fetches, or of a worker's held contexts.
// Nothing is synced, since a loss of power ends the engine's transfers too.
type fetchDisk string

func newFetchDisk(dataDir, kind, engineURL string) fetchDisk {
	return fetchDisk(filepath.Join(dataDir, kind, fileName(engineURL)))
}

// fileName stands for a text that may hold a password or a slash.
func fileName(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:16])
}

func (d fetchDisk) path(record *fetchRecord) string {
	return filepath.Join(string(d), fileName(record.CallID))
}

func (d fetchDisk) save(record *fetchRecord) error {
	record.Format = fetchFormat
	data, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return writePrivate(d.path(record), data)
}

// writePrivate makes a file, and its directory, that only the gate's user can read.
func writePrivate(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// fetchMark has an engine's counters, as of a time at which the directory had every fetch that may still write.
type fetchMark struct {
	Format            int   `json:"format"`
	EngineStartedUnix int64 `json:"engine_started_unix"`
	// UnreadTokens has none of the directory's fetches in it.
	UnreadTokens int64 `json:"unread_tokens"`
	// TinyPrompts is 0 in the mark of a gate of 0.7.0.
	TinyPrompts int64 `json:"tiny_prompts,omitempty"`
}

const markName = "mark"

// mark is blank if there is none for that process of the engine.
func (d fetchDisk) mark(engineStartedUnix int64) (mark fetchMark) {
	data, err := os.ReadFile(filepath.Join(string(d), markName))
	if err != nil || json.Unmarshal(data, &mark) != nil || mark.Format != fetchFormat || mark.EngineStartedUnix != engineStartedUnix {
		return fetchMark{Format: fetchFormat, EngineStartedUnix: engineStartedUnix}
	}
	return mark
}

// updateMark replaces the file in one step, since a gate that is killed must leave a whole mark.
func (d fetchDisk) updateMark(engineStartedUnix int64, update func(*fetchMark)) {
	before := d.mark(engineStartedUnix)
	mark := before
	if update(&mark); mark == before {
		return
	}
	path := filepath.Join(string(d), markName)
	if data, err := json.Marshal(mark); err == nil && writePrivate(path+".new", data) == nil {
		_ = os.Rename(path+".new", path) // with an old mark, the next gate may keep its engine out
	}
}

func (d fetchDisk) remove(record *fetchRecord) {
	_ = os.Remove(d.path(record)) // a file that stays costs the next gate three small fetches
}

// load passes over the mark, and a file that is not whole, since its gate died before it sent that fetch.
func (d fetchDisk) load() (records []*fetchRecord) {
	files, _ := os.ReadDir(string(d)) // there is no directory until the first fetch
	for _, file := range files {
		record := new(fetchRecord)
		if data, err := os.ReadFile(filepath.Join(string(d), file.Name())); err == nil && json.Unmarshal(data, record) == nil && record.CallID != "" {
			records = append(records, record)
		}
	}
	return records
}
