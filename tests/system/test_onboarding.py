"""The commands that create members and maintain the roster."""

import os
import resource
import signal
import subprocess

import pytest

from support.lab import run_program

INIT = "member init --name Network --contact noc@example.net --manager [2001:db8::1]:7400"


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


class Workspace:
    def __init__(self, directory):
        self.directory = directory

    def run(self, command):
        result = run_program("bifrost", *command.split(), cwd=self.directory, umask=0o077)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def assert_refused(self, command, expected_error):
        initial_files = read_files(self.directory)
        result = run_program("bifrost", *command.split(), cwd=self.directory)
        assert result.returncode in (1, 2) and expected_error in result.stderr, result.stderr
        assert read_files(self.directory) == initial_files

    def sign_roster(self):
        for signer in ("x", "z"):
            self.run(f"roster sign --key {signer}.key")

    def replace_text(self, name, old, new):
        path = self.directory / name
        assert old in path.read_text()
        path.write_text(path.read_text().replace(old, new))


@pytest.fixture
def workspace(tmp_path):
    """Has the members a and b, and a roster that two of the signers x, y and z have signed."""
    workspace = Workspace(tmp_path)
    workspace.run(f"{INIT} -d a --asn AS64512 --prefix 198.18.0.0/22,2001:db8:a::/48")
    workspace.run(f"{INIT} -d b --asn 64513 --prefix 198.18.4.0/22 --prefix 198.18.1.1")
    workspace.run("member add-link a-b -d a --kind member --peer-asn 64513 --interface eth1")
    for signer in "xyz":
        workspace.run(f"alliance keygen {signer}.key")
    workspace.run("alliance create x.pub y.pub z.pub")
    workspace.run("roster add a/member.toml b/member.toml")
    workspace.sign_roster()
    workspace.run("roster install -d a --trust alliance.toml")
    return workspace


@pytest.mark.sanitizer
def test_invalid_commands_change_no_file(workspace):
    add_link = "member add-link -d a --interface eth2"
    for command, expected_error in [
        (f"{INIT} -d a --asn 64512", "a/ca.key already exists"),
        (f"{INIT} -d c --asn 64514 --prefix 10.0.0.1/8", "--prefix"),
        (f"{INIT} -d c --asn 64514 --manager 10.0.0.2:7400", "--enforcer is required"),
        (f"{add_link} a-b --kind external", "already has the link a-b"),
        (f"{add_link} ../x --kind external", "invalid name"),
        (f"{add_link} a-c --kind member", "--peer-asn is required"),
        (f"{add_link} a-c --kind member --peer-asn 64514,64515", "exactly one --peer-asn"),
        (f"{add_link} clean --kind scrubber --peer-asn 64514", "not valid with --kind scrubber"),
        (f"{add_link} up --kind external --peer-asn 64514,64515", "only with --kind ixp"),
        (f"{add_link} ix --kind ixp --peer-asn 64514,64512", "this member's own ASN"),
        ("member retire-keys -d a", "no rotation is in progress"),
        ("certificate issue probe ../../x -d a", "invalid name"),
        ("alliance keygen x.key", "already exists"),
        ("alliance create x.pub x.pub --trust new.toml", "given twice"),
        ("alliance create x.pub --quorum 2 --trust new.toml", "--quorum must be from 1 to 1"),
        ("roster add b/member.toml", "AS64513 is already in roster.toml"),
        ("roster remove 1", "AS1 is not in"),
        ("roster install -d b", "--trust is required"),
    ]:
        workspace.assert_refused(command, expected_error)


def test_file_modes_do_not_depend_on_umask(workspace):
    expected_modes = {"ca.key": 0o600, "probe": 0o700, "probe/a-b.pem": 0o640, "ca.crt": 0o644}
    for name, mode in expected_modes.items():
        assert (workspace.directory / "a" / name).stat().st_mode & 0o777 == mode


@pytest.mark.skipif(os.geteuid() != 0, reason="chown requires root")
def test_replaced_files_keep_owner_and_group(workspace):
    paths = [workspace.directory / "a" / name for name in ("manager.toml", "probe/a-b.pem")]
    initial_files = read_files(workspace.directory)
    for path in paths:
        os.chown(path, 65533, 65534)
        path.chmod(0o640)
    workspace.run("member add-link edge -d a --kind external --interface eth2")
    workspace.run("certificate renew -d a")
    for path in paths:
        assert path.read_bytes() != initial_files[path]
        status = path.stat()
        assert (status.st_uid, status.st_gid, status.st_mode & 0o777) == (65533, 65534, 0o640)


def test_install_needs_quorum_and_refuses_rollback(workspace):
    workspace.run("roster remove as64513")
    for _ in range(2):
        workspace.run("roster sign --key x.key")
    workspace.assert_refused("roster install -d a", "the quorum is 2")
    workspace.sign_roster()
    workspace.assert_refused("roster install -d b --trust alliance.toml", "does not list AS64513")
    workspace.run("roster install -d a")
    workspace.assert_refused("roster install roster.toml.previous -d a", "version must increase")


def test_install_and_check_refuse_other_roster_of_received_version(workspace):
    directory = workspace.directory
    workspace.run("roster remove as64513")
    workspace.sign_roster()
    received_file = directory / "a/data/manager-0/received_roster.toml"
    received_file.parent.mkdir(parents=True, exist_ok=True)
    (directory / "roster.toml").rename(received_file)
    (directory / "roster.toml.previous").rename(directory / "roster.toml")
    workspace.replace_text("roster.toml", "version = 1", "version = 2")
    workspace.sign_roster()
    workspace.assert_refused("roster install -d a", "version 2 is refused")
    (directory / "roster.toml").rename(directory / "a/roster.toml")
    workspace.assert_refused("config check a", "version 2 is refused")
    (directory / "a/roster.toml").unlink()
    workspace.run(f"roster install {received_file} -d a")
    workspace.run("config check a")


def test_install_refuses_roster_below_the_version_that_the_manager_accepted(workspace):
    version_file = workspace.directory / "a/data/manager-0/roster_version.toml"
    version_file.parent.mkdir(parents=True, exist_ok=True)
    version_file.write_text('version = 2\nhash = "AAAA"\n')
    workspace.assert_refused("roster install -d a", "version 1 is refused")


def test_roster_from_a_peer_is_shown_and_not_replaced_by_an_older_one(workspace):
    workspace.run("roster remove as64513")
    workspace.sign_roster()
    received_file = workspace.directory / "a/data/manager-0/received_roster.toml"
    received_file.parent.mkdir(parents=True, exist_ok=True)
    (workspace.directory / "roster.toml").rename(received_file)
    workspace.assert_refused("roster install roster.toml.previous -d a", "version 1 is refused")
    assert "AS64513" in workspace.run("roster show a/roster.toml")
    assert workspace.run("roster show --installed -d a") == workspace.run(
        f"roster show {received_file}"
    )
    workspace.assert_refused("roster show a/roster.toml --installed", "excludes")


def test_edited_roster_is_signed_again_with_its_comments(workspace):
    workspace.replace_text("roster.toml", "version = 1", "version = 2  # A comment.")
    workspace.replace_text("roster.toml", "neighbors", "# neighbors")
    workspace.replace_text("roster.toml", "\n", "\r\n")
    workspace.assert_refused("roster verify", "needs new signatures")
    summary = workspace.run("roster show")
    assert "AS64512 and AS64513 may both limit traffic to 198.18.1.1/32" in summary
    assert "no path of neighbors joins AS64512 and AS64513" in summary
    workspace.sign_roster()
    assert "version 2 with 2 members is valid" in workspace.run("roster verify")
    assert "# A comment." in (workspace.directory / "roster.toml").read_text()


def test_every_rotation_step_leaves_valid_configuration(workspace):
    workspace.run("member rotate-keys -d a")
    workspace.assert_refused("member rotate-keys -d a", "a rotation is in progress")
    workspace.assert_refused("member retire-keys -d a", "does not list the new keys")
    workspace.run("certificate renew -d a")
    workspace.run("config check a")

    workspace.run("roster update a/member.toml")
    workspace.sign_roster()
    workspace.run("roster install -d a")
    workspace.assert_refused("member retire-keys -d a", "run `bifrost certificate renew`")
    for command in ("certificate renew -d a", "member retire-keys -d a"):
        workspace.run(command)
        assert workspace.run("config check a").count("ok: ") == 3
    assert workspace.run("certificate list -d a").count("a/ca.crt") == 1


def test_link_is_added_to_every_replica(workspace):
    workspace.run(f"{INIT} -d c --asn 64514 --manager 10.0.0.2:7400 --enforcer 10.0.0.3:7420")
    command = "member add-link edge -d c --kind external --interface eth0"
    workspace.assert_refused(command, "--probe is required")
    workspace.run(f"{command} --probe 10.0.0.4:7500 --feed-in [::1]:1 --feed-out [::1]:2")
    workspace.run("member add-link dark -d c --kind customer --unprobed")
    assert workspace.run("config check c --syntax-only").count("ok: ") == 4
    assert 'probe = "10.0.0.4:7500"' in (workspace.directory / "c/manager-1.toml").read_text()


@pytest.mark.parametrize(
    "options",
    [
        "--kind member --peer-asn 64514 --interface eth2",
        "--kind customer --feed-in [::1]:1 --feed-out [::1]:2",
        "--kind external --peer-asn 65010 --exporter 192.0.2.1 --ifindex 5,6",
        "--kind customer --unprobed",
    ],
)
def test_link_commands_are_idempotent_and_undo_each_other(workspace, options):
    initial_files = read_files(workspace.directory)
    workspace.run(f"member add-link second -d a {options}")
    added_files = read_files(workspace.directory)
    assert workspace.run(f"member add-link second -d a {options}") == "no change\n"
    assert read_files(workspace.directory) == added_files
    workspace.run("member remove-link second -d a")
    assert workspace.run("member remove-link second -d a") == "no change\n"
    files = read_files(workspace.directory)
    ca_file = workspace.directory / "a/ca.crt"
    has_probe = workspace.directory / "a/probe/second.pem" in added_files
    assert (b"X509 CRL" in files.pop(ca_file)) == has_probe
    del initial_files[ca_file]
    assert files == initial_files


def test_link_is_removed_from_an_edited_file(workspace):
    workspace.run("member add-link clean -d a --kind scrubber --unprobed")
    workspace.assert_refused(
        "member add-link a-b -d a --kind member --peer-asn 64513 --interface eth9", "--interface"
    )
    workspace.replace_text("a/manager.toml", '[[links]]\nid = "c', '# Kept.\n[[ Links ]]\nid = "c')
    with (workspace.directory / "a/manager.toml").open("a") as config:
        config.write('[[prefixes]]\nprefix = "198.18.0.1"\n')
        config.write('scrubber = {link = "clean", capacity_bps = 1e9}\n')
    workspace.replace_text("a/manager.toml", "\n", "\r\n")
    workspace.assert_refused("member remove-link clean -d a", "[[prefixes]] names the link clean")
    workspace.run("member remove-link a-b -d a")
    text = (workspace.directory / "a/manager.toml").read_text()
    assert "a-b" not in text and '# Kept.\n[[ Links ]]\nid = "clean"' in text
    assert "64513" not in (workspace.directory / "a/member.toml").read_text()


def add_shared_probe(workspace):
    """Adds the probe rack, whose links east and west have an input each."""
    text = (workspace.directory / "a/probe-a-b.toml").read_text().split("[[inputs]]")[0]
    with (workspace.directory / "a/manager.toml").open("a") as config:
        config.write('[[probes]]\nname = "rack"\naddress = "127.0.0.1:7501"\n')
        for name in ("east", "west"):
            config.write(f'[[links]]\nid = "{name}"\nkind = "customer"\nprobes = "rack"\n')
            text += f'[[inputs]]\nname = "{name}"\ntype = "af_packet"\ninterface = "{name}"\n'
            text += f'direction = "host"\n[[links]]\nid = "{name}"\ninputs = "{name}"\n'
    (workspace.directory / "a/probe-rack.toml").write_text(text)


def test_link_is_removed_from_a_shared_probe_with_its_input(workspace):
    add_shared_probe(workspace)
    for name in ("east", "west"):
        workspace.run(f"member remove-link {name} -d a")
        workspace.run("config check a --syntax-only")
        text = (workspace.directory / "a/probe-rack.toml").read_text()
        assert "east" not in text and 'interface = "west"' in text


def test_new_probe_does_not_get_the_port_of_a_shared_probe(workspace):
    add_shared_probe(workspace)
    workspace.run("member add-link edge -d a --kind external --interface eth7")
    assert ":7502" in (workspace.directory / "a/probe-edge.toml").read_text()


def test_signer_sees_every_change_since_the_last_signed_roster(workspace):
    workspace.replace_text("b/member.toml", '"198.18.1.1/32"', '"198.18.9.0/24"')
    workspace.replace_text("a/member.toml", "prefixes =", "customer_asns = 'as65001'\nprefixes =")
    for name in "ab":
        workspace.run(f"roster update {name}/member.toml")
    expected_rows = [
        ["AS64512", "added", "customer_asns", "AS65001"],
        ["AS64513", "removed", "prefixes", "198.18.1.1/32"],
        ["AS64513", "added", "prefixes", "198.18.9.0/24"],
    ]
    for command in ("diff", "diff a/roster.toml roster.toml", "sign --key x.key"):
        lines = workspace.run(f"roster {command}").splitlines()
        assert [line.split() for line in lines if line.startswith("AS6")] == expected_rows
    workspace.assert_refused("roster diff a/roster.toml -d b", "name the old roster")


def test_node_keys_rotate_before_and_after_a_rotation_of_the_ca(workspace):
    for _ in range(3):
        workspace.run("member rotate-node-keys -d a")
        workspace.run("config check a")
    workspace.run("member rotate-keys -d a")
    workspace.assert_refused("member rotate-node-keys -d a", "a rotation is in progress")
    for commands in (["certificate renew", "member retire-keys"], ["member rotate-node-keys"]):
        workspace.run("roster update a/member.toml")
        workspace.sign_roster()
        for command in ("roster install", *commands):
            workspace.run(f"{command} -d a")
            workspace.run("config check a")


def test_token_add_warns_about_a_prefix_outside_the_member(workspace):
    arguments = "token add red -d b --prefix 10.0.0.0/8,198.18.1.1".split()
    result = run_program("bifrost", *arguments, cwd=workspace.directory)
    assert result.returncode == 0
    assert "warning: 10.0.0.0/8 is not inside a prefix of b/member.toml" in result.stderr
    assert "198.18.1.1" not in result.stderr


def test_token_remove_undoes_token_add_and_keeps_the_last_token(workspace):
    initial_files = read_files(workspace.directory)
    for name in ("red", "blue"):
        workspace.run(f"token add {name} -d a --prefix 198.18.1.0/24")
    assert "removed a/manager/red.token" in workspace.run("token remove red -d a")
    assert workspace.run("token remove red -d a") == "no change\n"
    workspace.run("config check a")
    workspace.run("token remove blue -d a")
    assert read_files(workspace.directory) == initial_files

    workspace.replace_text("a/manager.toml", "read-only.token", "operator.token")
    assert "removed" not in workspace.run("token remove operator -d a")
    workspace.run("config check a")
    workspace.assert_refused("token remove read-only -d a", "is the only token")


def test_token_remove_keeps_a_secret_of_another_setting(workspace):
    (workspace.directory / "a/manager/other.token").write_text("0123456789abcdef")
    assert workspace.run("token remove other -d a") == "no change\n"
    with (workspace.directory / "a/manager.toml").open("a") as config:
        config.write('[webhook]\ntoken_file = "manager/read-only.token"\n')
    assert "removed" not in workspace.run("token remove read-only -d a")


@pytest.mark.skipif(os.geteuid() != 0, reason="chown requires root")
def test_config_check_refuses_a_secret_that_the_daemon_cannot_read(workspace):
    role_directory = workspace.directory / "a/manager"
    role_group_id = 1234
    for path in (role_directory, *role_directory.iterdir()):
        os.chown(path, 0, role_group_id)
    role_directory.chmod(0o2750)
    options = "req -x509 -newkey ed25519 -nodes -subj /CN=api -out api.crt -keyout api.key"
    subprocess.run(["openssl", *options.split()], cwd=role_directory, check=True)
    settings = '[api]\ncertificate_file = "manager/api.crt"\nkey_file = "manager/api.key"\n'
    workspace.replace_text("a/manager.toml", "[api]\n", settings)
    workspace.assert_refused("config check a", "chmod 640 a/manager/api.key")
    (role_directory / "api.key").chmod(0o640)
    workspace.run("config check a")
    os.chown(role_directory / "operator.token", 0, 0)
    workspace.assert_refused("config check a", "cannot read a/manager/operator.token")


@pytest.mark.skipif(os.geteuid() != 0, reason="chown requires root")
def test_config_check_refuses_a_secret_that_only_an_administrator_can_read(workspace):
    role_directory = workspace.directory / "a/manager"
    for path in (role_directory, *role_directory.iterdir()):
        os.chown(path, 0, 1234)
    role_directory.chmod(0o2750)
    os.chown(role_directory / "signing.key", 1000, 1000)
    workspace.assert_refused("config check a", "cannot read a/manager/signing.key")
    (role_directory / "signing.key").rename(workspace.directory / "a/signing.key")
    workspace.replace_text("a/manager.toml", "manager/signing.key", "signing.key")
    workspace.assert_refused("config check a", "cannot read a/signing.key")


@pytest.mark.skipif(os.geteuid() != 0, reason="chown requires root")
def test_config_check_refuses_a_bgp_password_that_the_enforcer_cannot_read(workspace):
    role_directory = workspace.directory / "a/enforcer"
    for path in (role_directory, *role_directory.iterdir()):
        os.chown(path, 0, 1234)
    role_directory.chmod(0o2750)
    config_file = workspace.directory / "a/enforcer.toml"
    config_file.write_text(
        config_file.read_text().partition("[dataplane]")[0]
        + '[dataplane]\ntype = "flowspec"\nrouter_id = "192.0.2.10"\n'
        + 'routers = [{address = "127.0.0.1", password_file = "enforcer/bgp.password"}]\n'
    )
    password_file = role_directory / "bgp.password"
    password_file.write_text("secret")
    password_file.chmod(0o600)
    workspace.assert_refused("config check a/enforcer.toml", "cannot read a/enforcer/bgp.password")
    password_file.chmod(0o640)
    workspace.run("config check a/enforcer.toml")


def test_config_check_names_the_cause(workspace):
    for name, old, new, expected_error in [
        ("a/enforcer.toml", "# metrics_listen", "metrics", 'enforcer.toml:6: unknown setting "met'),
        ("a/probe-a-b.toml", "probe/a-b", "manager/0", "is the certificate of manager:64512/0"),
        ("a/manager.toml", '"ca.crt', '"../b/ca.crt', "is not valid with ca_file"),
        ("a/manager.toml", "manager/signing", "../b/manager/signing", "none of the signing_keys"),
        ("a/roster.toml", "198.18.4.0", "198.18.8.0", "the quorum is 2"),
    ]:
        workspace.replace_text(name, old, new)
        workspace.assert_refused("config check a", expected_error)
        workspace.replace_text(name, new, old)
    workspace.run("certificate issue enforcer 0 -d a --lifetime-days 2")
    assert "a/enforcer/0.pem expires in 47 hours" in workspace.run("config check a")


def test_config_check_refuses_an_address_that_is_used_twice(workspace):
    workspace.run("member add-link feed -d a --kind external --feed-in [::1]:1 --feed-out [::1]:2")
    for name, old, new, expected_error in [
        ("a/probe-feed.toml", '[::1]:2"', '[::1]:1" #', "input 1 on [::1]:1 would use the same"),
        ("a/manager.toml", "# metrics_listen", 'metrics_listen = "0.0.0.0:7480" #', "api.listen"),
        ("a/manager.toml", ":7501", ':7500" #', "have the same address"),
    ]:
        workspace.replace_text(name, old, new)
        workspace.assert_refused("config check a", expected_error)
        workspace.replace_text(name, new, old)


def test_config_check_refuses_a_revoked_certificate(workspace):
    credential_file = workspace.directory / "a/probe/a-b.pem"
    revoked_credentials = credential_file.read_bytes()
    workspace.run("certificate revoke probe a-b -d a")
    workspace.run("config check a")
    credential_file.write_bytes(revoked_credentials)
    workspace.assert_refused("config check a", "a-b.pem is revoked by a/ca.crt")


def test_failed_write_changes_no_file(workspace):
    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (512, 512))

    workspace.run("alliance create x.pub --trust new.toml")
    initial_files = read_files(workspace.directory)
    arguments = "roster install -d a --trust new.toml".split()
    result = run_program("bifrost", *arguments, cwd=workspace.directory, preexec_fn=limit_file_size)
    assert "cannot write a/roster.toml" in result.stderr
    assert read_files(workspace.directory) == initial_files


def test_neighbor_that_is_added_later_is_kept(workspace):
    (workspace.directory / "roster.toml").unlink()
    for name in "ab":
        workspace.run(f"roster add {name}/member.toml")
    assert "no path of neighbors" not in workspace.run("roster show")


def test_enforcer_is_valid_after_the_removal_of_its_last_link(workspace):
    workspace.run("member remove-link a-b -d a")
    workspace.run("config check a/enforcer.toml")
    workspace.run("member add-link edge -d a --kind external --interface eth7")
    workspace.run("config check a/enforcer.toml")
    assert 'interface = "eth7"' in (workspace.directory / "a/enforcer.toml").read_text()


def test_link_is_added_to_xdp_enforcer(workspace):
    workspace.replace_text("a/enforcer.toml", 'type = "nftables"', 'type = "xdp"')
    workspace.run("member add-link edge -d a --kind external --interface eth7")
    assert 'interface = "eth7"' in (workspace.directory / "a/enforcer.toml").read_text()


def test_config_check_compares_api_key_with_certificate(workspace):
    for name in ("old", "new"):
        options = f"req -x509 -newkey ed25519 -nodes -subj /CN=api -out api.crt -keyout {name}.key"
        subprocess.run(["openssl", *options.split()], cwd=workspace.directory / "a", check=True)
    settings = '[api]\ncertificate_file = "api.crt"\nkey_file = "new.key"\n'
    workspace.replace_text("a/manager.toml", "[api]\n", settings)
    workspace.run("config check a")
    workspace.replace_text("a/manager.toml", "new.key", "old.key")
    workspace.assert_refused("config check a", "old.key")
