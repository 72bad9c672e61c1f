package h2

// window is the receiving side of flow control, for one stream or for the connection.
// usedBytes have arrived, and freedBytes of those have been read but not yet announced to the peer.
type window struct{ usedBytes, freedBytes int }

func (w *window) use(bytes int) (fits bool) {
	w.usedBytes += bytes
	return w.usedBytes <= receiveWindowBytes
}

// free returns bytes to the window of the stream with that id, or of the connection if it is 0. It batches the updates.
func (c *conn) free(w *window, id uint32, bytes int) {
	w.freedBytes += bytes
	if w.freedBytes >= receiveWindowBytes/8 {
		_ = c.frames.WriteWindowUpdate(id, uint32(w.freedBytes))
		c.flush(true)
		w.usedBytes, w.freedBytes = w.usedBytes-w.freedBytes, 0
	}
}
