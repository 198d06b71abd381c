"""Fixtures of the system tests. See support/lab.py for the API."""

import shutil
import subprocess
import tempfile

import pytest

pytest.register_assert_rewrite("support")

from support.browser import Console  # noqa: E402
from support.lab import Lab  # noqa: E402
from support.loopback_alliance import LoopbackAlliance  # noqa: E402
from support.namespaces import Namespace  # noqa: E402

DIRECTORY_KEY = pytest.StashKey()


def pytest_configure(config):
    config.addinivalue_line("markers", "sanitizer: also runs on the ASan and TSan builds")
    config.addinivalue_line("markers", "cpu_bound: runs after the others, with 3 CPUs per test")
    config.addinivalue_line("markers", "each_policy: runs with the gate and the strict policy")


def pytest_generate_tests(metafunc):
    if metafunc.definition.get_closest_marker("each_policy"):
        metafunc.parametrize("verdict_policy", ["gated", "strict"], indirect=True)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Deletes the files of a test that did not fail, so that runs do not fill the disk."""
    report = (yield).get_result()
    if "tmp_path" in (item.funcargs or {}):
        item.stash.setdefault(DIRECTORY_KEY, item.funcargs["tmp_path"])
    if report.failed:
        item.stash[DIRECTORY_KEY] = None
    if call.when == "teardown" and (directory := item.stash.get(DIRECTORY_KEY, None)):
        shutil.rmtree(directory, ignore_errors=True)


@pytest.fixture(autouse=True)
def verdict_policy(request, monkeypatch):
    """Selects the policy of every lab and alliance whose scenario names none."""
    monkeypatch.setenv("BIFROST_VERDICT_POLICY", getattr(request, "param", "gated"))


@pytest.fixture
def create_lab(tmp_path):
    """Returns a function that makes a stopped Lab from a scenario.

    The teardown stops every lab and fails the test if a process crashed or a sanitizer reported.
    """
    labs = []

    def create(scenario):
        labs.append(Lab(tmp_path / f"lab-{len(labs)}", scenario))
        return labs[-1]

    yield create
    for lab in labs:
        lab.stop()
        shutil.rmtree(lab.directory / "state" / "captures", ignore_errors=True)
    assert [report for lab in labs for report in lab.list_crash_reports()] == []


@pytest.fixture
def start_lab(create_lab):
    """Returns a function that starts a scenario and returns its Lab at scenario time 0."""
    return lambda scenario: create_lab(scenario).start()


@pytest.fixture
def run_lab(create_lab):
    """Returns a function that plays a scenario, asserts a clean report and returns the Lab."""

    def run(scenario):
        lab = create_lab(scenario)
        result = lab.run()
        assert result.returncode == 0, result.stdout + result.stderr
        return lab

    return run


@pytest.fixture
def console(tmp_path):
    console = Console(tmp_path)
    try:
        yield console
        assert console.list_script_errors() == []
    finally:
        console.driver.quit()


@pytest.fixture
def create_namespace():
    """Returns a function that makes a Namespace. The teardown kills the processes it started."""
    namespaces = []

    def create():
        namespaces.append(Namespace())
        return namespaces[-1]

    yield create
    for namespace in namespaces:
        namespace.close()


@pytest.fixture
def isolated_namespace(create_namespace):
    """Runs the whole test, with its labs, in a Namespace."""
    with create_namespace().enter() as namespace:
        yield namespace


@pytest.fixture
def alliance(isolated_namespace, tmp_path):
    """Returns a LoopbackAlliance without members. The teardown fails the test after a crash."""
    alliance = LoopbackAlliance(isolated_namespace, tmp_path)
    yield alliance
    alliance.stop()


@pytest.fixture
def pin_directory(isolated_namespace):
    directory = tempfile.mkdtemp()
    if subprocess.run(["mount", "-t", "bpf", "bpf", directory]).returncode != 0:
        pytest.skip("mounting a BPF file system needs root")
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=True)
    shutil.rmtree(directory)
