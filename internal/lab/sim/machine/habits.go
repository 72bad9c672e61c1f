package machine

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/socket"
)

// Habits are ways in which some real engines differ from the plain case, whatever the request.
type Habits struct {
	// DropsReasoning is a chat template that leaves out the reasoning of the message that it continues.
	DropsReasoning bool
	// NewTurn serves chat as vLLM does gpt-oss: it ends a message that it is asked to continue, though /tokenize shows it continued.
	NewTurn bool
	// AdaptersAfterModel applies an adapter as SGLang does: only for "base:adapter" or lora_path. Any other name gets the base model.
	AdaptersAfterModel bool
	// PicksRank has a group ignore the rank that a request names, as vLLM 0.10.2 does.
	PicksRank bool
	// SideChannelHost is where a worker tells decoders to fetch its contexts. If empty, it is the host that the request named.
	SideChannelHost string
	// ResetsConnections closes some kept connections just as a request arrives, unread.
	ResetsConnections bool
}

// turnTokens end one message and open the next.
const turnTokens = 4

// applyHabits changes a request to what the engine takes it for. It fails if the request names weights that the engine lacks.
func (i *instance) applyHabits(r *chatRequest, path string) error {
	if i.config.DropsReasoning {
		r.dropReasoning()
	}
	if i.config.NewTurn && strings.HasSuffix(path, "/chat/completions") {
		r.startNewTurn()
	}
	if r.Model != i.physics.Name {
		r.adapter = r.Model
	}
	if i.config.AdaptersAfterModel {
		_, adapter, _ := strings.Cut(r.Model, ":")
		r.adapter = cmp.Or(adapter, r.LoRAPath)
	}
	if r.adapter != "" && !slices.Contains(i.config.Adapters, r.adapter) {
		return fmt.Errorf("the model %q does not exist", r.adapter)
	}
	return nil
}

// startNewTurn makes the unfinished answer a part of the prompt, so that the model thinks and answers afresh.
func (r *chatRequest) startNewTurn() {
	r.ContinueFinalMessage = false
	if r.Messages[len(r.Messages)-1].Role == "assistant" {
		r.PromptTokens = cmp.Or(r.PromptTokens, countTokens(r.Messages)) + turnTokens
	}
}

// resetter resets every resetEvery-th request that comes on the same connection as the one before.
type resetter struct {
	mu     sync.Mutex
	last   string
	reuses int
}

const resetEvery = 4

func (s *resetter) wrap(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !s.due(r.RemoteAddr) {
			next(w, r)
			return
		}
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		if tcp, ok := socket.Beneath(conn).(interface{ SetLinger(int) error }); ok {
			_ = tcp.SetLinger(0) // without it the close is only a gentler one
		}
		_ = conn.Close()
	}
}

func (s *resetter) due(peer string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	reused := peer == s.last
	s.last = peer
	if reused {
		s.reuses++
	}
	return reused && s.reuses%resetEvery == 0
}
