#include <csignal>

#include "app/config_command.h"
#include "app/daemon_commands.h"
#include "cli/completion_command.h"
#include "cli/onboarding_commands.h"
#include "cli/operator_commands.h"
#include "cli/token_command.h"
#include "common/command.h"

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A file size limit is handled like a full disk.

  CLI::App app("Cooperative traceback and rate limiting of spoofed floods", "bifrost");
  app.set_version_flag("--version", "bifrost " BIFROST_VERSION);
  app.require_subcommand(1);
  bifrost::add_daemon_commands(app);
  bifrost::add_operator_commands(app);
  bifrost::add_onboarding_commands(app);
  bifrost::add_token_command(app);
  bifrost::add_config_command(app);
  bifrost::add_completion_command(app);

  return bifrost::run_command_line(app, argc, argv);
}
