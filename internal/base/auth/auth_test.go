package auth_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
)

func bearing(authorization string) *http.Request {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.Header.Set("Authorization", authorization)
	return request
}

func TestEachRoleDoesOnlyItsOwnWork(t *testing.T) {
	chatKey, chatSecret := auth.NewKey("app", auth.Chat)
	viewKey, viewSecret := auth.NewKey("wall", auth.View)
	commandKey, commandSecret := auth.NewKey("shift", auth.Command)
	ring, err := auth.New(chatKey, viewKey, commandKey)
	require.NoError(t, err)
	named := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.Header().Set("Name", auth.From(r.Context()).Name) })
	for authorization, want := range map[string][3]int{
		"Bearer " + chatSecret:     {200, 403, 403},
		"bearer  " + viewSecret:    {403, 200, 403},
		"Bearer " + commandSecret:  {403, 200, 200},
		"Bearer " + chatKey.SHA256: {401, 401, 401},
		"Basic " + chatSecret:      {401, 401, 401},
		"Bearer":                   {401, 401, 401},
		"":                         {401, 401, 401},
	} {
		for i, role := range []auth.Role{auth.Chat, auth.View, auth.Command} {
			response := httptest.NewRecorder()
			ring.Require(role, named).ServeHTTP(response, bearing(authorization))
			assert.Equal(t, want[i], response.Code, "%q as %s", authorization, role)
			assert.Equal(t, want[i] == 200, response.Header().Get("Name") != "")
			assert.NotContains(t, response.Body.String(), "ebb-")
		}
	}
}

func TestChangesApplyWithoutARestartAndABadFileChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "credentials.yaml")
		key, oldSecret := auth.NewKey("app", auth.Chat)
		key.MaxConcurrent = 1
		require.NoError(t, auth.WriteFile(path, key))
		ring, err := auth.Open(path)
		require.NoError(t, err)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go ring.Watch(ctx, slog.New(slog.DiscardHandler))
		find := func(secret string) *auth.Key {
			time.Sleep(1100 * time.Millisecond)
			found, _ := ring.Check(bearing("Bearer "+secret), auth.Chat)
			return found
		}
		running := find(oldSecret)
		require.True(t, running.Acquire())

		require.NoError(t, os.WriteFile(path, []byte("keys: ["), 0o600))
		assert.NotNil(t, find(oldSecret))
		assert.Error(t, ring.Problem())

		key.SHA256 = auth.Hash("rotated")
		require.NoError(t, auth.WriteFile(path, key))
		assert.Nil(t, find(oldSecret))
		assert.NoError(t, ring.Problem())
		assert.False(t, find("rotated").Acquire(), "the request from before the change still counts")
		running.Release()
		assert.True(t, find("rotated").Acquire())
	})
}

func TestEditsAtTheSameTimeLoseNoKey(t *testing.T) {
	const editors = 12
	path := filepath.Join(t.TempDir(), "credentials.yaml")
	var editing sync.WaitGroup
	for i := range editors {
		editing.Go(func() {
			key, _ := auth.NewKey("team-"+strconv.Itoa(i), auth.Chat)
			assert.NoError(t, auth.EditFile(path, func(keys []auth.Key) ([]auth.Key, error) { return append(keys, key), nil }))
		})
	}
	editing.Wait()
	keys, err := auth.ReadFile(path)
	require.NoError(t, err)
	assert.Len(t, keys, editors)
}

func TestARewrittenFileStaysReadableByTheNodes(t *testing.T) {
	const nodesGroup = 4242
	path := filepath.Join(t.TempDir(), "credentials.yaml")
	require.NoError(t, auth.WriteFile(path))
	require.NoError(t, os.Chmod(path, 0o640))
	if os.Chown(path, -1, nodesGroup) != nil {
		t.Skip("only root can give a file to another group")
	}
	require.NoError(t, auth.WriteFile(path))
	var now syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &now))
	assert.EqualValues(t, nodesGroup, now.Gid)
	assert.EqualValues(t, 0o640, now.Mode&0o777)
}

func TestTheCapIsExactUnderARush(t *testing.T) {
	key, secret := auth.NewKey("app", auth.Chat)
	key.MaxConcurrent = 40
	ring, err := auth.New(key)
	require.NoError(t, err)
	found, _ := ring.Check(bearing("Bearer "+secret), auth.Chat)
	var admitted atomic.Int64
	var rush sync.WaitGroup
	for range 200 {
		rush.Go(func() {
			if found.Acquire() {
				admitted.Add(1)
			}
		})
	}
	rush.Wait()
	assert.EqualValues(t, 40, admitted.Load())
}

func TestFilesAreReadAsPeopleSaveThem(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials.yaml")
	entry := func(name, role, hash, more string) string {
		return fmt.Sprintf("- {name: %s, role: %s, sha256: %q%s}\r\n", name, role, hash, more)
	}
	one, two := auth.Hash("one"), auth.Hash("two")
	for entries, cause := range map[string]string{
		entry("a", "Chat", strings.ToUpper(one), ""):              "",
		entry("a", "admin", one, ""):                              "use gateway, chat, view, command, join or join-router",
		entry("a", "chat", "ebb-secret", ""):                      "not the secret itself",
		entry("a", "chat", auth.Hash(""), ""):                     "empty secret",
		entry("a b", "chat", one, ""):                             "name must be",
		entry("a", "chat", one, ", max_concurrency: 3"):           "max_concurrency",
		entry("a", "view", one, ", never_downgrade: true"):        "only to the chat role",
		entry("a", "chat", one, "") + entry("a", "view", two, ""): `two keys are named "a"`,
		entry("a", "chat", one, "") + entry("b", "view", one, ""): "same secret",
	} {
		require.NoError(t, os.WriteFile(path, []byte("\ufeffformat: 1\r\nkeys:\r\n"+entries), 0o600))
		keys, err := auth.ReadFile(path)
		if cause == "" {
			assert.Equal(t, []auth.Key{{Name: "a", Role: auth.Chat, SHA256: one}}, keys)
			continue
		}
		require.ErrorContains(t, err, cause)
		assert.NotContains(t, err.Error(), "ebb-secret")
	}
}

func TestNoFirstPartOfAFileIsTakenForTheWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials.yaml")
	first, _ := auth.NewKey("first", auth.Chat)
	last, _ := auth.NewKey("last", auth.Chat)
	last.MaxConcurrent, last.NeverDowngrade = 200, true
	require.NoError(t, auth.WriteFile(path, first, last))
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	for length := range len(whole) - 1 {
		require.NoError(t, os.WriteFile(path, whole[:length], 0o600))
		_, err := auth.Open(path)
		require.Error(t, err, "%s", whole[:length])
	}
	require.NoError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(whole), "\n", "\r\n")), 0o600))
	_, err = auth.Open(path)
	assert.NoError(t, err, "as Windows saves it")
}
