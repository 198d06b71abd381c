"""Members that the onboarding commands create, on the loopback interface of a Namespace."""

import json
import signal
import tomllib
from pathlib import Path

from support.lab import BIN_DIRECTORY, CRASH_PATTERN, Manager, Node, run_program, wait_until

FIRST_ASN = 64512
RTR_PORT = 3323


class Member:
    """Member `index` has 198.18.(4 * index).0/22. Its replica r is at 127.0.index.(r + 1)."""

    def __init__(self, alliance, index, replica_count, options, bin_directory):
        self.alliance, self.index, self.asn = alliance, index, FIRST_ASN + index
        self.directory = alliance.directory / f"member-{index}"
        self.program = bin_directory / "bifrost"
        hosts = [f"127.0.{index}.{replica + 1}" for replica in range(replica_count)]
        self.run(
            f"member init --asn {self.asn} --name Member{index} --contact noc@example.net"
            f" --prefix 198.18.{4 * index}.0/22 --enforcer {hosts[0]}:7420 {options}"
            f" --socket-dataplane {hosts[0]}:7430 --manager {':7400,'.join(hosts)}:7400"
        )
        self.managers = [self._create_manager(*entry) for entry in enumerate(hosts)]
        self.nodes = [*self.managers, self._create_node(Node, "enforcer", "enforcer")]

    def run(self, command):
        """Runs an onboarding command on this member's directory."""
        words = [self.program, *command.split(), "-d", self.directory]
        return self.alliance.namespace.run(words, cwd=self.alliance.directory)

    def add_probed_link(self, link):
        host, port = f"127.0.{self.index}.1", 7500 + 10 * len(self.nodes)
        self.run(
            f"member add-link {link} --kind customer --probe {host}:{port}"
            f" --feed-in {host}:{port + 1} --feed-out {host}:{port + 2}"
        )
        self.nodes.append(self._create_node(Node, "probe", f"probe-{link}"))
        self.nodes[-1].feed_out = (host, port + 2)
        return self.nodes[-1]

    def append_settings(self, settings):
        for manager in self.managers:
            with manager.config_file.open("a") as config:
                config.write("\n" + settings)

    def reload(self):
        for node in self.nodes:
            if node.process.poll() is None:
                node.process.send_signal(signal.SIGHUP)

    def publish_entry(self):
        """Signs a roster with the current member.toml, and installs it at this member."""
        self.alliance.run(f"roster update {self.directory}/member.toml")
        self.alliance.sign_roster()
        self.run("roster install")

    def rotate_ca(self):
        """Follows docs/deployment.md. Every manager must be running."""
        running_nodes = [node for node in self.nodes if node.process.poll() is None]

        def reload_and_wait():
            def list_counts():
                return [node.read_log().count("reloaded the TLS files") for node in running_nodes]

            expected_counts = [count + 1 for count in list_counts()]
            self.reload()
            wait_until(lambda: list_counts() == expected_counts)

        def publish_and_wait():
            self.publish_entry()
            version = tomllib.loads((self.directory / "roster.toml").read_text())["version"]
            for manager in self.alliance.list_managers():
                wait_until(lambda: manager.get("/v1/status")["roster_version"] == version)

        self.run("member rotate-keys")
        reload_and_wait()
        publish_and_wait()
        self.run("certificate renew")
        reload_and_wait()
        self.run("member retire-keys")
        publish_and_wait()
        reload_and_wait()

    def _create_manager(self, replica, host):
        name = f"manager-{replica}" if replica else "manager"
        manager = self._create_node(Manager, "manager", name)
        text = manager.config_file.read_text()
        manager.config_file.write_text(text.replace("127.0.0.1:7480", f"{host}:7480"))
        manager.api_url = f"http://{host}:7480"
        manager.metrics_url = manager.api_url + "/metrics"
        manager.token_file = self.directory / "manager/operator.token"
        manager.data_directory = self.directory / f"data/manager-{replica}"
        return manager

    def _create_node(self, node_class, role, name):
        config_file = self.directory / f"{name}.toml"
        command = ["setpriv", "--pdeathsig=KILL", self.program, role, "--config", config_file]
        entry = {"pid": 0, "command": command, "config_file": config_file}
        entry.update(log_file=self.directory / f"{name}.log", target=f"{name} of AS{self.asn}")
        return node_class(entry)


class LoopbackAlliance:
    """Use it inside `namespace`. Each member is a neighbor of the previous one."""

    def __init__(self, namespace, directory):
        self.namespace, self.directory, self.members = namespace, directory, []
        self.run("alliance keygen signer.key")
        self.run("alliance create signer.pub")

    def run(self, command):
        """Runs a command of the roster's maintainer."""
        result = run_program("bifrost", *command.split(), cwd=self.directory)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def add_member(self, replica_count=1, options="", bin_directory=BIN_DIRECTORY):
        member = Member(self, len(self.members), replica_count, options, bin_directory)
        if self.members:
            member.run(f"member add-link left --kind member --peer-asn {member.asn - 1} --unprobed")
        member.run("member add-link edge --kind external --unprobed")
        self.members.append(member)
        self.run(f"roster add {member.directory}/member.toml")
        return member

    def sign_roster(self):
        self.run("roster sign --key signer.key")

    def start(self, *members):
        """Signs the roster, and installs it at and starts `members`, or else all members."""
        self.sign_roster()
        for member in members or self.members:
            member.run("roster install --trust alliance.toml")
            for node in member.nodes:
                node.restart()

    def list_managers(self):
        return [manager for member in self.members for manager in member.managers]

    def wait_until_ready(self):
        for manager in self.list_managers():
            manager.wait_until_ready()

    def stop(self):
        nodes = [node for member in self.members for node in member.nodes if node.process]
        for node in nodes:
            node.process.kill()
            node.process.wait()
        assert [node.target for node in nodes if CRASH_PATTERN.search(node.read_log())] == []


class RpkiCache:
    """StayRTR with a local file. Its defaults would fetch from the Internet and listen publicly."""

    def __init__(self, namespace, directory, roas, port=RTR_PORT, refresh_s=1):
        self.namespace, self.file = namespace, Path(directory) / f"roas-{port}.json"
        self.address, self.refresh_s = f"127.0.0.1:{port}", refresh_s
        self.settings = f'[rpki]\ncaches = ["{self.address}"]\n'
        self.set_roas(roas)
        self.start()

    def set_roas(self, roas):
        """`roas` has tuples of a prefix, an ASN and a maximum length."""
        entries = [dict(zip(("prefix", "asn", "maxLength"), roa)) for roa in roas]
        staged_file = self.file.with_suffix(".new")
        staged_file.write_text(json.dumps({"roas": entries}))
        staged_file.rename(self.file)

    def start(self):
        command = ["stayrtr", "-cache", self.file, "-bind", self.address, "-metrics.addr="]
        command += ["-checktime=false", "-refresh", str(self.refresh_s)]
        self.process = self.namespace.start(command, self.file.with_suffix(".log"))

    def stop(self):
        self.process.kill()
        self.process.wait()


def list_protected(manager, asn=FIRST_ASN):
    """Returns the member's published prefixes that `manager` lets it protect."""
    entries = manager.get(f"/v1/prefixes?asn={asn}")["prefixes"]
    return {
        entry["prefix"]
        for entry in entries
        if entry["protected"] and entry["sources"] != ["roster"]
    }


def wait_for_protected(managers, expected, timeout_s=60):
    wait_until(
        lambda: all(list_protected(manager) == set(expected) for manager in managers),
        timeout_s,
        f"protection of exactly {expected}",
    )


def list_changes(manager, action):
    """Returns the name, the old value and the new value of each audited change, oldest first."""
    records = manager.get(f"/v1/audit?action={action}")["records"]
    return [
        (change["name"], change.get("old_value"), change.get("new_value"))
        for record in reversed(records)
        for change in record["changes"]
    ]
