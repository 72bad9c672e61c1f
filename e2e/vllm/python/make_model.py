"""make_model.py DIR [pieces] writes a model with no weights: a tiny Qwen3 config, and a tokenizer.

That is byte-level, or with `pieces` of SentencePiece's kind, as Llama 2 and Mistral 7B have.
The tokenizer is trained on this interpreter's own documentation strings, so nothing is downloaded.
"""

import importlib
import json
import pydoc
import re
import sys
from pathlib import Path

from tokenizers import AddedToken, Regex, Tokenizer, decoders, models, pre_tokenizers, trainers

LEARNED_TOKENS = 4000
CONTEXT_TOKENS = 16384
END = "<|im_end|>"
SPECIAL = ["<|im_start|>", END]
# Tool and reasoning parsers look these up in the vocabulary. They are decoded like any text.
MARKUP = [
    *("<think>", "</think>", "<tool_call>", "</tool_call>", "<tool_response>", "</tool_response>"),
    *("<|python_tag|>", "[TOOL_CALLS]"),
    *("<｜tool▁calls▁begin｜>", "<｜tool▁calls▁end｜>"),
    *("<｜tool▁call▁begin｜>", "<｜tool▁call▁end｜>", "<｜tool▁sep｜>"),
    *("<seed:think>", "</seed:think>", "<seed:tool_call>", "</seed:tool_call>"),
]
# As in most current tokenizers, a word takes the space before it, each digit stands alone, and punctuation joins up.
WORDS = r" ?\p{L}+|\p{N}| ?[^\s\p{L}\p{N}]+\n*|\s*\n+|\s+(?!\S)|\s+"
CALL = '{"name": "look_up", "arguments": {"city": "Oslo", "items": [{"id": 1}], "note": ""}, "parameters": {}}\n'


def train(pieces: bool) -> Tokenizer:
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
        [
            pre_tokenizers.Split(Regex(WORDS), behavior="isolated"),
            pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False),
        ]
    )
    tokenizer.decoder = decoders.ByteLevel()
    alphabet, single_bytes = pre_tokenizers.ByteLevel.alphabet(), []
    if pieces:
        tokenizer = Tokenizer(models.BPE(byte_fallback=True))
        tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
            [pre_tokenizers.Metaspace(prepend_scheme="first"), pre_tokenizers.Digits(individual_digits=True)]
        )
        tokenizer.decoder = decoders.Sequence(
            [decoders.Replace("▁", " "), decoders.ByteFallback(), decoders.Fuse(), decoders.Strip(" ", 1, 0)]
        )
        alphabet, single_bytes = [], [f"<0x{byte:02X}>" for byte in range(256)]
    manuals = ["argparse", "asyncio", "decimal", "difflib", "doctest", "logging", "pickletools", "typing", "unittest"]
    texts = [pydoc.plain(pydoc.render_doc(importlib.import_module(name))) for name in manuals]
    # Every engine must get the same tokenizer. The text has objects' addresses, and sets in the order of PYTHONHASHSEED.
    texts = [re.sub("0x[0-9a-f]+", "", text) for text in texts]
    trainer = trainers.BpeTrainer(
        vocab_size=LEARNED_TOKENS, initial_alphabet=alphabet, special_tokens=single_bytes, show_progress=False
    )
    tokenizer.train_from_iterator([*texts, CALL * 300], trainer)
    # The trainer can only be given single bytes as special tokens, which they are not.
    tokenizer = Tokenizer.from_str(json.dumps(json.loads(tokenizer.to_str()) | {"added_tokens": []}))
    tokenizer.add_special_tokens(SPECIAL)
    tokenizer.add_tokens([AddedToken(text, normalized=False) for text in MARKUP])
    return tokenizer


def main(directory: Path, pieces: bool) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    tokenizer = train(pieces)
    tokenizer.save(str(directory / "tokenizer.json"))
    files = {
        "tokenizer_config.json": {
            "tokenizer_class": "PreTrainedTokenizerFast",
            "eos_token": END,
            "clean_up_tokenization_spaces": False,
            "model_max_length": CONTEXT_TOKENS,
        },
        "config.json": {
            "architectures": ["Qwen3ForCausalLM"],
            "model_type": "qwen3",
            "torch_dtype": "float32",
            "vocab_size": tokenizer.get_vocab_size(),
            "eos_token_id": tokenizer.token_to_id(END),
            "max_position_embeddings": CONTEXT_TOKENS,
            "num_hidden_layers": 1,
            "hidden_size": 32,
            "intermediate_size": 32,
            "head_dim": 32,
            "num_attention_heads": 1,
            "num_key_value_heads": 1,
        },
    }
    for name, content in files.items():
        (directory / name).write_text(json.dumps(content, indent=2))


if __name__ == "__main__":
    main(Path(sys.argv[1]), "pieces" in sys.argv[2:])
