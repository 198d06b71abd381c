"""Anonymous network namespaces. Their only links are veth pairs to each other."""

import contextlib
import ctypes
import subprocess

import pytest

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def restore_namespace():
    with open("/proc/thread-self/ns/net") as previous:
        try:
            yield
        finally:
            assert LIBC.setns(previous.fileno(), CLONE_NEWNET) == 0


class Namespace:
    """Construction skips the test if the process may not create a network namespace."""

    def __init__(self):
        if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
            pytest.skip("creating a network namespace needs root (CAP_SYS_ADMIN)")
        with restore_namespace():
            assert LIBC.unshare(CLONE_NEWNET) == 0
            self._handle = open("/proc/thread-self/ns/net")
        self._processes = []
        self.run("ip link set lo up")

    @contextlib.contextmanager
    def enter(self):
        """Sockets, threads and processes that this thread creates inside stay in the namespace."""
        with restore_namespace():
            assert LIBC.setns(self._handle.fileno(), CLONE_NEWNET) == 0
            yield self

    def run(self, command, **options):
        """Runs `command`, a list or a string of words, and returns its output. It must succeed."""
        words = command.split() if isinstance(command, str) else command
        with self.enter():
            result = subprocess.run(words, capture_output=True, text=True, timeout=120, **options)
        assert result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
        return result.stdout

    def start(self, command, log_file):
        """Starts a process that ends with the namespace or with the test process."""
        with self.enter(), open(log_file, "ab") as log:
            words = ["setpriv", "--pdeathsig=KILL", *command]
            self._processes.append(subprocess.Popen(words, stdout=log, stderr=log))
        return self._processes[-1]

    def add_veth(self, interface, peer, peer_interface, keeps_offloads=False):
        """Connects this namespace to `peer`, which may be the same."""
        descriptor = peer._handle.fileno()
        self.run(
            f"ip link add name {interface} type veth"
            f" peer name {peer_interface} netns /proc/self/fd/{descriptor}",
            pass_fds=[descriptor],
        )
        for namespace, name in ((self, interface), (peer, peer_interface)):
            if not keeps_offloads:
                namespace.run(f"ethtool -K {name} gro off gso off tso off tx-udp-segmentation off")
            namespace.run(f"ip link set dev {name} up")

    def close(self):
        for process in self._processes:
            process.kill()
            process.wait()
        self._handle.close()
