package kubernetes_test

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// writeImages writes images.tar, in the format of `docker save`. Like the Dockerfile's image, each has static programs, no shell and user 65532.
func (c *cluster) writeImages() {
	pack := func(files fstest.MapFS) []byte {
		var packed bytes.Buffer
		archive := tar.NewWriter(&packed)
		require.NoError(c.t, archive.AddFS(files))
		require.NoError(c.t, archive.Close())
		return packed.Bytes()
	}
	programs := fstest.MapFS{}
	for _, name := range []string{"ebbgate", "fake"} {
		program, err := os.ReadFile(c.dir + "/bin/" + name)
		require.NoError(c.t, err)
		programs["usr/local/bin/"+name] = &fstest.MapFile{Data: program, Mode: 0o755}
	}
	layer := pack(programs)
	files := fstest.MapFS{"layer.tar": {Data: layer}}
	var manifest []string
	for name, entrypoint := range map[string]string{"ebbgate": `["ebbgate"]`, "engine": `["fake", "engine"]`, "pause": `["fake", "pause"]`} {
		files[name+".json"] = &fstest.MapFile{Data: fmt.Appendf(nil, `{"os": "linux", "architecture": %q,
			"config": {"User": "65532:65532", "Env": ["PATH=/usr/local/bin", "EBBGATE_CONFIG=/etc/ebbgate/ebbgate.yaml"], "Entrypoint": %s},
			"rootfs": {"type": "layers", "diff_ids": ["sha256:%x"]}}`, runtime.GOARCH, entrypoint, sha256.Sum256(layer))}
		manifest = append(manifest, fmt.Sprintf(`{"Config": "%s.json", "RepoTags": ["localhost/%[1]s:1", "localhost/%[1]s:2"], "Layers": ["layer.tar"]}`, name))
	}
	files["manifest.json"] = &fstest.MapFile{Data: []byte("[" + strings.Join(manifest, ",") + "]")}
	c.write("images.tar", string(pack(files)))
}
