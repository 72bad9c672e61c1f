"""What the model writes. script.go is the other half: it puts a script into a prompt, and documents the rules."""

import base64
import json
import random
import re
import zlib
from collections.abc import Sequence
from itertools import accumulate

from tokenizers import Tokenizer, pre_tokenizers

SCRIPT = re.compile(rb"\(script ([A-Za-z0-9+/=]+)\)")
ASSISTANT = b"<|im_start|>assistant\n"
THINK, END_THINK = b"<think>", b"</think>"
ANY_DIGIT = 0


class Vocabulary:
    """The bytes of each token."""

    def __init__(self, path: str) -> None:
        # A model writes no space that its tokenizer would add.
        settings = Tokenizer.from_file(path).to_str()
        self.tokenizer = Tokenizer.from_str(settings.replace('"prepend_scheme":"first"', '"prepend_scheme":"never"'))
        self.tokenizer.normalizer = None
        # A byte-level vocabulary shows printable bytes as themselves, and the others, in order, from U+0100 on.
        alphabet = sorted(pre_tokenizers.ByteLevel.alphabet())
        printable = [ord(char) for char in alphabet if ord(char) < 256]
        byte_of = dict(zip(alphabet, printable + [byte for byte in range(256) if byte not in printable], strict=True))
        added = self.tokenizer.get_added_tokens_decoder()
        names = [self.tokenizer.id_to_token(token) for token in range(self.tokenizer.get_vocab_size())]

        def spell(name: str) -> bytes:
            if not self.tokenizer.model.byte_fallback:
                return bytes(byte_of[char] for char in name)
            return bytes.fromhex(name[3:5]) if re.fullmatch("<0x..>", name) else name.replace("▁", " ").encode()

        self.pieces = [name.encode() if token in added else spell(name) for token, name in enumerate(names)]
        self.tokens = {piece: token for token, piece in enumerate(self.pieces)}
        self.end = self.tokens[b"<|im_end|>"]
        # Any row of these words is tokenized again as it was written.
        self.words = [
            token
            for token, piece in enumerate(self.pieces)
            if re.fullmatch(rb" [a-z]{2,}", piece) and self.split(piece.decode()) == [piece]
        ]

    def split(self, text: str) -> list[bytes]:
        return [self.pieces[token] for token in self.tokenizer.encode(text, add_special_tokens=False).ids]

    def join(self, tokens: Sequence[int]) -> bytes:
        return b"".join(self.pieces[token] for token in tokens)


class Rambler:
    """Picks each word by a hash of the weights and of every token id so far."""

    def __init__(self, vocabulary: Vocabulary, weights: str, prompt: Sequence[int], words_left: int | None) -> None:
        self.vocabulary, self.words_left = vocabulary, words_left
        self.hash = zlib.crc32(weights.encode())
        for token in prompt:
            self.hash = zlib.crc32(token.to_bytes(4), self.hash)

    def wrote(self, token: int) -> None:
        self.hash = zlib.crc32(token.to_bytes(4), self.hash)
        if self.words_left is not None:
            self.words_left -= 1

    def next(self) -> int:
        if self.words_left is not None and self.words_left <= 0:
            return self.vocabulary.end
        return self.vocabulary.words[self.hash % len(self.vocabulary.words)]


class Reciter:
    """Writes the rest of a text, given what the prompt holds of it. It stops if anything else was written."""

    def __init__(self, vocabulary: Vocabulary, parts: list[str], begun: bytes) -> None:
        if begun.startswith(THINK) and not "".join(parts).startswith("<think>"):
            parts = ["<think>\nWell.\n</think>\n\n", *parts]
        pieces = [piece for part in parts for piece in vocabulary.split(part)]
        self.vocabulary = vocabulary
        self.text = b"".join(pieces)
        self.ends = list(accumulate(map(len, pieces)))
        self.at = self.place_of(begun)

    def place_of(self, begun: bytes) -> int | None:
        answer = len(self.text) - len(self.text.split(END_THINK, 1)[-1].lstrip(b"\n"))
        if (place := self.follow(0, begun)) is not None:
            return place
        # A template may drop the reasoning, or put an empty block in its place.
        return self.follow(answer, begun.split(END_THINK, 1)[-1].lstrip(b"\n"))

    def follow(self, start: int, written: bytes) -> int | None:
        expected = self.text[start : start + len(written)]
        if len(expected) == len(written) and all(
            want == got or want == ANY_DIGIT and got in b"0123456789"
            for want, got in zip(expected, written, strict=True)
        ):
            return start + len(written)
        return None

    def wrote(self, token: int) -> None:
        if self.at is not None:
            self.at = self.follow(self.at, self.vocabulary.pieces[token])

    def next(self) -> int:
        if self.at is None or self.at == len(self.text):
            return self.vocabulary.end
        if self.text[self.at] == ANY_DIGIT:
            return self.vocabulary.tokens[b"%d" % random.SystemRandom().randrange(10)]
        # A prompt may end inside a token. What is left of that token need not be one.
        piece = self.text[self.at : next(end for end in self.ends if end > self.at)]
        while piece not in self.vocabulary.tokens:
            piece = piece[:-1]
        return self.vocabulary.tokens[piece]


Writer = Rambler | Reciter


def writer_for(vocabulary: Vocabulary, weights: str, prompt: Sequence[int]) -> Writer:
    text = vocabulary.join(prompt).replace(b"<|im_start|> ", b"<|im_start|>")
    scripts = list(SCRIPT.finditer(text))
    if not scripts:
        return Rambler(vocabulary, weights, prompt, None)
    script = json.loads(base64.b64decode(scripts[-1][1]))
    begun = text[scripts[-1].end() :].rsplit(ASSISTANT, 1)[-1]
    if "words" in script:
        return Rambler(vocabulary, weights, prompt, script["words"] - len(begun.split(END_THINK)[-1].split()))
    return Reciter(vocabulary, script["parts"], begun)
