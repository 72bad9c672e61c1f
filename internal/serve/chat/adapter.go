package chat

// AdapterNaming is how a request asks an engine for a LoRA adapter.
type AdapterNaming uint8

// The namings.
const (
	// AdapterUnproved is for an engine that has been seen to heed none. It is offered no adapter's requests.
	AdapterUnproved AdapterNaming = iota
	// AdapterAsModel is vLLM's: the adapter's name is the model.
	AdapterAsModel
	// AdapterAfterModel is SGLang's: the model is "base:adapter". Older builds read only lora_path.
	AdapterAfterModel
)

// adapterFields choose an adapter on SGLang and llama.cpp. Other engines would ignore them, and serve the base model.
var adapterFields = []string{"lora_path", "lora"}

// Member is a text field of a request.
type Member struct{ Name, Value string }

// Members are the fields that ask for a model, with an adapter unless that is empty.
func (n AdapterNaming) Members(model, adapter string) []Member {
	switch {
	case adapter == "":
		return []Member{{"model", model}}
	case n == AdapterAfterModel:
		return []Member{{"model", model + ":" + adapter}, {"lora_path", adapter}}
	}
	return []Member{{"model", adapter}}
}

// checkAdapter rejects a request that chooses its weights behind the router's back.
func (f Fields) checkAdapter() *Error {
	for _, name := range adapterFields {
		if filled(f[name]) {
			return Invalid(name, "%s is not supported: put the adapter's name in model", name)
		}
	}
	return nil
}
