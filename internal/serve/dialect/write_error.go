package dialect

import (
	"net/http"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// WriteError sends err as the whole response, in the words of the API at path.
func WriteError(w http.ResponseWriter, path string, err *chat.Error) {
	translator := For(path)
	if translator == nil {
		err.Write(w)
		return
	}
	err.SetHeaders(w.Header())
	w.WriteHeader(err.Status)
	_, _ = w.Write(translator.Whole(err.Status, err.JSON())) // the client has gone: nobody is left to tell
}
