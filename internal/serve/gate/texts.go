package gate

import (
	"container/list"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

const (
	// keepTextS is how long a part of a peer's prompt is kept after it last came. docs/fleet.md states it.
	keepTextS = 300
	// One byte in textsShare of a gate's memory is for such texts.
	textsShare = 32
)

// texts are the parts of peers' prompts that this gate keeps for its site, in memory only. Losing one costs a round trip between sites.
type texts struct {
	budget *budget.Budget

	mu     sync.Mutex
	byName map[gatelink.TextName]*list.Element
	// oldestFirst has each *keptText.
	oldestFirst list.List
}

type keptText struct {
	name   gatelink.TextName
	text   []byte
	share  budget.Share
	untilS float64
}

func newTexts(totalBytes int) *texts {
	return &texts{budget: budget.New(totalBytes/textsShare, func() int { return sharingTenants }), byName: map[gatelink.TextName]*list.Element{}}
}

// keep calls read only if the text's owner has room for it, or can make room by dropping older texts of its own.
func (t *texts) keep(nowS float64, keep *gatelink.KeepText, read func(*gatelink.KeepText) ([]byte, error)) {
	kept := &keptText{name: keep.TextName, share: t.budget.Share(keep.Owner), untilS: nowS + keepTextS}
	if !t.makeRoom(kept, keep.Bytes) {
		return
	}
	var err error
	if kept.text, err = read(keep); err != nil {
		kept.share.Set(0)
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drop(t.byName[kept.name])
	t.byName[kept.name] = t.oldestFirst.PushBack(kept)
}

func (t *texts) makeRoom(kept *keptText, bytes int) bool {
	if bytes <= 0 || bytes > t.budget.Largest() {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for older := t.oldestFirst.Front(); !kept.share.Try(bytes); {
		for older != nil && older.Value.(*keptText).name.Owner != kept.name.Owner {
			older = older.Next()
		}
		if older == nil {
			return false
		}
		next := older.Next()
		t.drop(older)
		older = next
	}
	return true
}

// recall returns nil if the text is not kept.
func (t *texts) recall(recall *gatelink.RecallText) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	found := t.byName[recall.TextName]
	if found == nil {
		return nil
	}
	if recall.Drop {
		t.drop(found)
	}
	return found.Value.(*keptText).text
}

func (t *texts) expire(nowS float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.oldestFirst.Len() > 0 && t.oldestFirst.Front().Value.(*keptText).untilS <= nowS {
		t.drop(t.oldestFirst.Front())
	}
}

// drop takes nil too. The caller holds mu.
func (t *texts) drop(at *list.Element) {
	if at != nil {
		kept := t.oldestFirst.Remove(at).(*keptText)
		delete(t.byName, kept.name)
		kept.share.Set(0)
	}
}

func (g *Gate) serveRecall(stream *gatelink.Stream, recall *gatelink.RecallText) {
	if text := g.texts.recall(recall); text != nil {
		_ = stream.SendText(recall.TextName, text) // the peer then sends it again
	}
}
