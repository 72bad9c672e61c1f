package tinymodel

import (
	"bytes"
	"encoding/binary"
	"io"
)

// GGUF version 3, as far as the model needs it: docs/gguf.md in ggml-org/ggml.
const (
	ggufVersion   uint32 = 3
	ggufAlignment        = 32
	tensorFloat32 uint32 = 0

	typeUint32  uint32 = 4
	typeInt32   uint32 = 5
	typeFloat32 uint32 = 6
	typeBool    uint32 = 7
	typeString  uint32 = 8
	typeArray   uint32 = 9
)

type setting struct {
	key   string
	value any
}

// A tensor's size in bytes must be a multiple of ggufAlignment.
type tensor struct {
	name   string
	shape  []uint64
	values []float32
}

type encoder struct {
	bytes.Buffer
	err error
}

func (e *encoder) put(values ...any) {
	for _, value := range values {
		if text, ok := value.(string); ok {
			e.put(uint64(len(text)), []byte(text))
		} else if e.err == nil {
			e.err = binary.Write(e, binary.LittleEndian, value)
		}
	}
}

func (e *encoder) putSetting(s setting) {
	switch value := s.value.(type) {
	case uint32:
		e.put(s.key, typeUint32, value)
	case float32:
		e.put(s.key, typeFloat32, value)
	case bool:
		e.put(s.key, typeBool, value)
	case string:
		e.put(s.key, typeString, value)
	case []int32:
		e.put(s.key, typeArray, typeInt32, uint64(len(value)), value)
	case []string:
		e.put(s.key, typeArray, typeString, uint64(len(value)))
		for _, text := range value {
			e.put(text)
		}
	}
}

func writeGGUF(w io.Writer, settings []setting, tensors []tensor) error {
	var file encoder
	file.put([]byte("GGUF"), ggufVersion, uint64(len(tensors)), uint64(len(settings)))
	for _, s := range settings {
		file.putSetting(s)
	}
	var offset uint64
	for _, t := range tensors {
		file.put(t.name, uint32(len(t.shape)), t.shape, tensorFloat32, offset)
		offset += uint64(binary.Size(t.values))
	}
	file.put(make([]byte, -file.Len()&(ggufAlignment-1)))
	for _, t := range tensors {
		file.put(t.values)
	}
	if file.err != nil {
		return file.err
	}
	_, err := file.WriteTo(w)
	return err
}
