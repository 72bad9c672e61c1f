package vllm

import (
	"bytes"
	"io"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Client is a Python program that sends a site requests.
type Client struct {
	stdin          io.Closer
	wait           func() error
	stdout, stderr bytes.Buffer
}

// StartClient runs a program in python/, such as launch.py for `vllm bench`, with the site's key and url in OpenAI's variables.
// ModelDir, in its working directory, has the tokenizer. The program ends with the test.
func StartClient(t *testing.T, url, key, program string, args ...string) *Client {
	t.Helper()
	cmd := newWorkspace(t).python(program, args...)
	cmd.Env = append(cmd.Env, "OPENAI_BASE_URL="+url+"/v1", "OPENAI_API_KEY="+key)
	c := &Client{wait: sync.OnceValue(cmd.Wait)}
	cmd.Stdout, cmd.Stderr = &c.stdout, &c.stderr
	var err error
	c.stdin, err = cmd.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGKILL) // it has usually ended
		if _ = c.wait(); t.Failed() {
			t.Logf("%s:\n%s", program, c.stderr.Bytes()[max(0, c.stderr.Len()-tailBytes):])
		}
	})
	return c
}

// Wait returns the program's standard output, once it has ended well.
func (c *Client) Wait(t *testing.T) []byte {
	t.Helper()
	err := c.wait()
	require.NoError(t, err, c.stderr.String())
	return c.stdout.Bytes()
}

// Stop is Wait, after closing the program's standard input.
func (c *Client) Stop(t *testing.T) []byte {
	t.Helper()
	require.NoError(t, c.stdin.Close())
	return c.Wait(t)
}
