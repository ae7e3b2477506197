"""Importing this adds the back end "latecomer" to torch.distributed, for CPU tensors.

    import latecomer.torch
    torch.distributed.init_process_group("latecomer")

docs/pytorch.md says what it supports. The collectives are in native/.
"""

import torch.distributed as dist

from ..build_torch import require_built

require_built()

from ._dispatch import add_dispatch_rules
from ._flight_recorder import hook_new_groups
from ._futures import give_callbacks_turns
from ._group import create
from ._meeting import watch_gloo_groups
from ._refusals import guard_collectives
from ._sharded import keep_sharded_tensors_on_the_cpu
from ._startup import add_store_to_launcher
from ._tracers import mend_tracers


def _register() -> None:
    """PyTorch also finds this by itself, if pip has installed the package."""
    dist.Backend.register_backend("latecomer", create, extended_api=True, devices=["cpu"])


_register()
add_store_to_launcher()
give_callbacks_turns()
watch_gloo_groups()
hook_new_groups()
add_dispatch_rules()
guard_collectives()
mend_tracers()
keep_sharded_tensors_on_the_cpu()
