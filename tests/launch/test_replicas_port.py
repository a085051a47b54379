"""PyTorch's store listens on every address, so a replica's port must be free on all of them."""

import os
import subprocess
import sys

from ringsum.launch import replica

TAKES_IT = "import os, socket; socket.socket().bind(('127.0.0.2', int(os.environ['MASTER_PORT'])))"


def test_no_socket_of_another_address_can_have_a_replicas_port():
    command = [sys.executable, "-I", replica.__file__, "1", sys.executable, "-c", TAKES_IT]
    env = os.environ | {"RINGSUM_REPLICA": "0", "RANK": "0", "LOCAL_RANK": "0"}
    assert "in use" in subprocess.run(command, env=env, capture_output=True, text=True).stderr
