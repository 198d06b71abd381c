"""Members on Linux routers with live probes and nftables, each in its own namespace."""

from support.lab import BIN_DIRECTORY, Manager, get_verdict_policy, run_program

API_URL = "http://127.0.0.1:7480"


class RouterAlliance:
    """`asns` maps the members' names to their ASNs. `names` are those of all namespaces."""

    def __init__(self, create_namespace, directory, asns, names):
        self.directory = directory
        self.asns = asns
        self.nodes = {name: create_namespace() for name in names}
        self.daemons = []
        for namespace in self.nodes.values():
            namespace.run("sysctl net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
            for scope in ("all", "default"):
                namespace.run(f"sysctl net.ipv4.conf.{scope}.rp_filter=0")
                namespace.run(f"sysctl net.ipv6.conf.{scope}.accept_dad=0")

    @staticmethod
    def write_verdict_policy(manager_file):
        if get_verdict_policy() == "strict":
            manager_file.write_text('verdict_policy = "strict"\n' + manager_file.read_text())

    def initialize_members(self, switch, victim_prefix):
        """Member a protects `victim_prefix`. The managers talk through a bridge in `switch`."""
        switch.run("ip link add name control up type bridge")
        for number, (name, asn) in enumerate(self.asns.items(), 1):
            switch.add_veth(f"to-{name}", self.nodes[name], "control")
            switch.run(f"ip link set dev to-{name} master control")
            self.nodes[name].run(f"ip address add 192.0.2.{number}/24 dev control")
            prefix = f"--prefix {victim_prefix}" if name == "a" else ""
            self.run_command(
                f"member init -d {name} --asn {asn} --name {name} --contact noc@{name}.example"
                f" --manager 192.0.2.{number}:7400 {prefix}"
            )

    def start_daemons(self):
        self.run_command("alliance keygen signer.key")
        self.run_command("alliance create signer.pub")
        self.run_command("roster add " + " ".join(f"{name}/member.toml" for name in self.asns))
        self.run_command("roster sign --key signer.key")
        for name in self.asns:
            self.run_command(f"roster install roster.toml --trust alliance.toml -d {name}")
            manager_file = self.directory / name / "manager.toml"
            self.write_verdict_policy(manager_file)
            for role in ("probe", "enforcer", "manager"):
                for config in (self.directory / name).glob(f"{role}*.toml"):
                    command = [BIN_DIRECTORY / "bifrost", role, "--config", config]
                    self.daemons.append(self.nodes[name].start(command, config.with_suffix(".log")))
        for name in self.asns:
            with self.nodes[name].enter():
                self.get_manager(name).wait_until_ready()

    def run_command(self, command):
        result = run_program("bifrost", *command.split(), cwd=self.directory)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def get_manager(self, name):
        """The result works only inside the member's namespace."""
        token_file = self.directory / name / "manager/operator.token"
        return Manager({"pid": None, "target": name, "api_url": API_URL, "token_file": token_file})
