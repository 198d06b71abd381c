// `bifrost token add`, which gives a customer or a program a token of its own.
#pragma once

namespace CLI {
class App;
}

namespace bifrost {

void add_token_command(CLI::App& app);

}  // namespace bifrost
