package chat

import "slices"

// ModalitiesField asks for audio, among other kinds of output.
const ModalitiesField = "modalities"

// checkHeeded rejects a request for audio, or for a form of output, that its engine would answer with free text.
// A client may name its form in several engines' ways, and one that is heeded is enough.
func (r *Request) checkHeeded(ignored []string) *Error {
	if slices.Contains(ignored, ModalitiesField) && slices.Contains(texts(r.field(ModalitiesField)), "audio") {
		return Invalid(ModalitiesField, "this model's engine gives only text")
	}
	if !r.Constrained {
		return nil
	}
	heeded, unheeded := Fields{}, ""
	for _, name := range append([]string{"response_format", "tool_choice"}, constraintFields...) {
		switch value := r.field(name); {
		case !slices.Contains(ignored, name):
			heeded[name] = value
		case name == "structured_outputs" && !filled(value): // unlike an empty schema, that asks for nothing
		case Fields{name: value}.constrained():
			unheeded = name
		}
	}
	if unheeded == "" || heeded.constrained() {
		return nil
	}
	return Invalid(unheeded, "%s is not supported by this model's engine: use response_format in a chat request", unheeded)
}
