"""make_model.py DIR writes a model with no weights: a tiny Qwen3 config, and a byte-level tokenizer.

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


def train() -> Tokenizer:
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
        [
            pre_tokenizers.Split(Regex(WORDS), behavior="isolated"),
            pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False),
        ]
    )
    tokenizer.decoder = decoders.ByteLevel()
    manuals = ["argparse", "asyncio", "decimal", "difflib", "doctest", "logging", "pickletools", "typing", "unittest"]
    texts = [pydoc.plain(pydoc.render_doc(importlib.import_module(name))) for name in manuals]
    # Every engine must get the same tokenizer. The text has objects' addresses, and sets in the order of PYTHONHASHSEED.
    texts = [re.sub("0x[0-9a-f]+", "", text) for text in texts]
    trainer = trainers.BpeTrainer(
        vocab_size=LEARNED_TOKENS, initial_alphabet=pre_tokenizers.ByteLevel.alphabet(), show_progress=False
    )
    tokenizer.train_from_iterator([*texts, CALL * 300], trainer)
    tokenizer.add_special_tokens(SPECIAL)
    tokenizer.add_tokens([AddedToken(text, normalized=False) for text in MARKUP])
    return tokenizer


def main(directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    tokenizer = train()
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
    main(Path(sys.argv[1]))
