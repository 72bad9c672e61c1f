package vllm

import "fmt"

// Store is a kind of cache tier that engines share through a directory. python/stores.py has them.
type Store string

// The kinds.
const (
	// PromptStore is vLLM's SharedStorageConnector. It ignores cache salts, and matches only whole prompts that are read in one step.
	PromptStore Store = "PromptStore"
	// BlockStore names blocks by vLLM's own hashes.
	BlockStore Store = "BlockStore"
)

// Flags give an engine the store in a directory.
func (s Store) Flags(dir string) []string {
	const config = `{"kv_connector":%q,"kv_connector_module_path":"stores","kv_role":"kv_both","kv_connector_extra_config":{"shared_storage_path":%q}}`
	return []string{"--kv-transfer-config", fmt.Sprintf(config, s, dir), "--enable-prompt-tokens-details"}
}
