package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
)

func TestOneKeysOpenRequestsAreBoundedAndLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const totalBytes = 64 << 20
		viewer, viewerSecret := auth.NewKey("viewer", auth.View)
		operator, operatorSecret := auth.NewKey("operator", auth.Command)
		keys, err := auth.New(viewer, operator)
		require.NoError(t, err)
		s, release := &Server{cfg: Config{Keys: keys}, memory: newMemory(totalBytes, keys)}, make(chan struct{})
		open := func(needed auth.Role, secret string) (status int) {
			w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
			r.Header.Set("Authorization", "Bearer "+secret)
			go s.Require(needed, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-release })).ServeHTTP(w, r)
			synctest.Wait()
			return w.Code
		}
		for range totalBytes / 8 / requestBytes {
			open(auth.View, viewerSecret)
		}
		assert.Equal(t, http.StatusTooManyRequests, open(auth.View, viewerSecret))
		assert.Equal(t, http.StatusOK, open(auth.View, operatorSecret))
		assert.Equal(t, http.StatusOK, open(auth.Command, operatorSecret))
		close(release)
		synctest.Wait()
		assert.Equal(t, http.StatusOK, open(auth.View, viewerSecret))
	})
}
