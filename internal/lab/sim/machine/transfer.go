package machine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

// Separate prefill follows vLLM's NIXL connector:
//
//   - A worker that is sent do_remote_decode holds the request's blocks if it ends for its length, and names them in an unstreamed reply.
//   - A decoder that is sent those names reads the blocks, and then tells the worker its own request's id.
//   - The worker frees the blocks of the request with that id. It frees any others only when they expire.
//   - Nothing checks that the blocks still hold the prompt. If they do not, the decoder writes a wrong answer.

// expiryS is the default of VLLM_NIXL_ABORT_REQUEST_TIMEOUT in vLLM 0.10.
const expiryS = 120.0

// wrongTag marks the tokens of an answer that was made from another context than its prompt's.
const wrongTag = "dead"

// transferParams are kv_transfer_params.
type transferParams struct {
	RemoteDecode  bool `json:"do_remote_decode"`
	RemotePrefill bool `json:"do_remote_prefill"`
	// EngineID is the worker's path on its machine. One of BlockIDs stands for all of a context's.
	EngineID string   `json:"remote_engine_id"`
	BlockIDs []uint32 `json:"remote_block_ids"`
	Host     string   `json:"remote_host"`
	Port     int      `json:"remote_port"`
}

// heldContext is a finished job whose blocks a worker keeps.
type heldContext struct {
	job    *job
	answer *answer
	block  uint32
	untilS float64
}

// blockRead is what passes from a decoder to a worker, in place of RDMA. The reply is the hash of the prompt that the block holds.
type blockRead struct {
	Block     uint32 `json:"block"`
	RequestID string `json:"request_id"`
}

// engineRequestID is vLLM's name for a request's first sequence.
func engineRequestID(r *http.Request, request *chatRequest, a *answer) string {
	id := "chatcmpl-" + cmp.Or(r.Header.Get("X-Request-Id"), a.id)
	if request.completes {
		id = id[len("chat"):] + "-0"
	}
	if len(a.choices) > 1 {
		id = "0_" + id
	}
	return id
}

// hold keeps a finished job's context if its request asks for that, and returns the parameters for a decoder, or nil.
func (i *instance) hold(r *http.Request, request *chatRequest, a *answer, j *job) *transferParams {
	if !request.Transfer.RemoteDecode || a.finishReason != "length" {
		return nil
	}
	if !i.worker { // any engine with a connector offers a context, but a decoder's is not simulated
		return &transferParams{RemotePrefill: true, EngineID: InstanceURL("", i.id.Pool, i.id.Index)}
	}
	host, portText, _ := net.SplitHostPort(r.Host) // without a port, the fetch fails
	host = cmp.Or(i.config.SideChannelHost, host)
	port, _ := strconv.Atoi(portText)
	kept, id := heldContext{job: j, block: rand.Uint32(), answer: a}, engineRequestID(r, request, a)
	i.with(func(nowS float64) {
		i.free(nowS, id)
		j.held, kept.untilS = true, nowS+expiryS
		i.held[id] = kept
	})
	return &transferParams{
		RemotePrefill: true, EngineID: InstanceURL("", i.id.Pool, i.id.Index), BlockIDs: []uint32{kept.block}, Host: host, Port: port,
	}
}

// free drops the context of a request, if it is held. The caller holds the lock.
func (i *instance) free(nowS float64, requestID string) {
	kept, held := i.held[requestID]
	if !held {
		return
	}
	delete(i.held, requestID)
	for n := range kept.job.sequences {
		i.ranks[kept.job.rank].Abort(nowS, &kept.job.sequences[n].request)
	}
	i.log(nowS, kept.answer, kept.job, record.Engine{Step: record.Free})
	signal(i.nudge) // a request may have been waiting for the room
}

// expireContexts is called with the lock held.
func (i *instance) expireContexts(nowS float64) {
	for id, kept := range i.held {
		if nowS > kept.untilS {
			i.free(nowS, id)
		}
	}
}

func (i *instance) serveBlocks(w http.ResponseWriter, r *http.Request) {
	var read blockRead
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes)).Decode(&read); err != nil {
		writeError(w, http.StatusBadRequest, err)
		return
	}
	status, prompt := http.StatusOK, uint64(0)
	i.with(func(nowS float64) {
		if i.down() {
			status = http.StatusServiceUnavailable
		}
		for _, kept := range i.held {
			if kept.block == read.Block {
				prompt = kept.answer.promptHash
			}
		}
		i.free(nowS, read.RequestID)
	})
	writeJSON(w, status, prompt)
}

// fetch reads a request's context from its worker, if it names one. A read that fails is the request's error, as in newer vLLM.
func (i *instance) fetch(r *http.Request, request *chatRequest, a *answer) error {
	from := &request.Transfer
	if !from.RemotePrefill || len(from.BlockIDs) == 0 {
		return nil
	}
	i.with(func(float64) { i.past[0].queried += a.promptTokens })
	if !i.config.Clock.Sleep(r.Context(), physics.HandOverS(a.promptTokens)) {
		panic(http.ErrAbortHandler)
	}
	prompt, err := readBlock(r.Context(), from, engineRequestID(r, request, a))
	if err != nil {
		i.config.Log.Warn("cannot fetch a context", "error", err)
		return errors.New("the KV cache could not be loaded")
	}
	i.with(func(float64) { i.past[0].queried -= a.promptTokens }) // its job counts them from here on
	a.received, a.onlyFetches = true, !request.Stream && a.tokens == 1
	if prompt != a.promptHash {
		for n := range a.choices {
			a.choices[n] = wrongTag
		}
	}
	return nil
}

// handed reports whether a call that starts has its context from a worker, for the record. The caller holds the lock.
func (i *instance) handed(a *answer) bool {
	ahead := i.fetchedAhead[a.requestID]
	if delete(i.fetchedAhead, a.requestID); a.onlyFetches {
		i.fetchedAhead[a.requestID] = true
	}
	return a.received || ahead
}

// transfers keeps a connection for each fetch that runs at once, and uses no proxy.
var transfers = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func readBlock(ctx context.Context, from *transferParams, requestID string) (prompt uint64, err error) {
	body, _ := json.Marshal(blockRead{Block: from.BlockIDs[0], RequestID: requestID}) // these types always can be
	url := "http://" + net.JoinHostPort(from.Host, strconv.Itoa(from.Port)) + from.EngineID + "/blocks"
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	response, err := transfers.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("the worker answered with status %d", response.StatusCode)
	}
	err = json.NewDecoder(response.Body).Decode(&prompt)
	return prompt, err
}
