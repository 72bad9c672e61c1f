"""vLLM's CPU worker, in which only the network's forward pass is replaced.

The pass waits as long as an accelerator might, and gives the sampler logits that favour the dictated token.
"""

import os
import time
from pathlib import Path

import torch
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.worker.cpu_worker import CPUWorker

from dictation import Vocabulary, Writer, writer_for

# profile.yaml states the same times.
STEP_S, PER_REQUEST_S, PER_PROMPT_TOKEN_S = 10e-3, 0.1e-3, 0.02e-3
# The dictated token is sampled at any usual temperature. Next come those that close JSON, so that a grammar ends soon.
DICTATED_LOGIT, CLOSING_LOGIT = 60.0, 20.0


class Worker(CPUWorker):  # type: ignore[misc]  # vLLM's own types are not checked
    def init_device(self) -> None:
        # vLLM picks a free port seconds before it listens there, and on a busy host another test can take it.
        self.distributed_init_method = Path(f"rendezvous-{os.getpid()}").absolute().as_uri()
        super().init_device()

    def load_model(self) -> None:
        super().load_model()
        self.vocabulary = Vocabulary(str(Path(self.model_config.tokenizer) / "tokenizer.json"))
        self.weights = os.environ["EBBGATE_VLLM_WEIGHTS"]
        # For each request, its writer and the count of output tokens that the writer has been told of.
        self.writers: dict[str, tuple[Writer, int]] = {}
        self.scheduled: dict[str, int] = {}
        # The generators of seeded requests that are set aside for one step, by their place in the batch.
        self.unsampled: dict[int, torch.Generator] = {}

        seeded = torch.Generator().manual_seed(1)
        size = len(self.vocabulary.pieces)
        self.embeddings = torch.randn(size, self.model_config.get_hidden_size(), generator=seeded)
        self.background = torch.randn(2 * size, generator=seeded)
        self.closing = [self.vocabulary.tokens[piece] for piece in (b'"', b"}", b"]", b"<|im_end|>")]
        self.model_runner.model.forward = self.forward
        self.model_runner.model.compute_logits = self.compute_logits

    def compile_or_warm_up_model(self) -> None:
        pass

    def execute_model(self, scheduler_output: SchedulerOutput) -> object:
        for request_id in scheduler_output.finished_req_ids:
            self.writers.pop(request_id, None)
        self.scheduled = scheduler_output.num_scheduled_tokens
        try:
            return super().execute_model(scheduler_output)
        finally:
            self.scheduled = {}  # an idle data-parallel rank makes passes with no requests
            self.model_runner.input_batch.generators.update(self.unsampled)
            self.unsampled = {}

    def forward(self, input_ids: torch.Tensor, **_: object) -> torch.Tensor:
        """Returns a row for each token. In a model that generates, a row's first value is the next token."""
        requests, tokens = len(self.scheduled), sum(self.scheduled.values())
        time.sleep(STEP_S + PER_REQUEST_S * requests + PER_PROMPT_TOKEN_S * (tokens - requests))
        hidden = self.embeddings[input_ids]
        if self.vllm_config.kv_transfer_config:
            slots = self.model_runner.input_batch.block_table[0].slot_mapping_cpu[:tokens]
            self.kv_memory()[slots] = input_ids[:tokens].short()
        if self.model_runner.is_pooling_model or not self.scheduled:
            return hidden
        self.set_generators_aside()
        following = hidden.numpy()[:, 0]
        following[:] = 0
        row = -1
        for request_id in self.model_runner.input_batch.req_ids:
            row += self.scheduled[request_id]
            following[row] = self.next_token(request_id)
        return hidden

    def set_generators_aside(self) -> None:
        """vLLM rewinds a request's generator after each part of its prompt but the last, and exits, since a CPU's cannot rewind."""
        batch = self.model_runner.input_batch
        for place in list(batch.generators):
            request = self.model_runner.requests[batch.req_ids[place]]
            if request.num_computed_tokens + self.scheduled[request.req_id] < request.num_tokens:
                self.unsampled[place] = batch.generators.pop(place)

    def kv_memory(self) -> torch.Tensor:
        """One number of each token's key. With a KV connector it holds the token's id, and the model reads its prompt there.

        So a context that is handed over wrongly gives another answer, as it would with real attention.
        """
        keys: torch.Tensor = self.model_runner.kv_caches[0][0]
        return keys.view(torch.int16).view(-1, self.model_config.get_head_size())[:, 0]

    def next_token(self, request_id: str) -> int:
        request = self.model_runner.requests[request_id]
        if request_id not in self.writers:
            prompt = request.prompt_token_ids
            if self.vllm_config.kv_transfer_config:
                print(f"read {self.scheduled[request_id]} prompt tokens of {request_id}")  # for engine.go
                if request.num_computed_tokens + self.scheduled[request_id] < len(prompt):
                    return 0  # vLLM samples nothing until the prompt's last part
                blocks = self.kv_memory().reshape(-1, self.cache_config.block_size)[request.block_ids[0]]
                prompt = blocks.flatten()[: len(prompt)].long().tolist()
            self.writers[request_id] = writer_for(self.vocabulary, self.weights, prompt), 0
        writer, told = self.writers[request_id]
        for token in request.output_token_ids[told:]:
            writer.wrote(token)
        self.writers[request_id] = writer, len(request.output_token_ids)
        return writer.next()

    def compute_logits(self, hidden: torch.Tensor, _sampling: object = None) -> torch.Tensor:
        """The logits depend on the dictated token alone, so that logprobs can be compared between runs."""
        dictated = hidden[:, 0].long().clamp(0, len(self.embeddings) - 1)
        logits = self.background.unfold(0, len(self.embeddings), 1)[dictated]
        logits[:, self.closing] += CLOSING_LOGIT
        logits[torch.arange(len(dictated)), dictated] = DICTATED_LOGIT
        return logits
