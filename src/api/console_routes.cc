// Serves the web console and the OpenAPI file, which are compiled into the program.
#include "api/route.h"

namespace bifrost {
namespace {

const std::map<std::string_view, std::string_view> kContentByPath = {
#include "embedded_files.inc"
};

const std::map<std::string, std::string> kContentTypeByExtension = {
    {".css", "text/css; charset=utf-8"},
    {".html", "text/html; charset=utf-8"},
    {".js", "text/javascript; charset=utf-8"},
    {".svg", "image/svg+xml"},
    {".yaml", "application/yaml"}};

// No inline code, no other origin, and no conversion of strings to markup.
const HttpHeaders kSecurityHeaders = {
    {"Content-Security-Policy",
     "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
     "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
     "require-trusted-types-for 'script'"},
    {"Referrer-Policy", "no-referrer"}};

Result<> get_file(Manager&, const ApiCall& call) {
  call.reply.send(
      [path = std::filesystem::path(call.route_path == "/" ? "/index.html" : call.route_path)] {
        return HttpResponse{200, std::string(kContentByPath.at(path.native())),
                            kContentTypeByExtension.at(path.extension()), kSecurityHeaders};
      });
  return {};
}

}  // namespace

void add_console_routes(std::vector<Route>& routes) {
  // An OpenID provider returns to it with parameters for the console.
  routes.push_back({.method = "GET",
                    .path = "/",
                    .handle = get_file,
                    .access = Access::kPublic,
                    .ignores_query = true});
  for (const auto& [path, content] : kContentByPath) {
    routes.push_back({"GET", path, get_file, Access::kPublic});
  }
}

}  // namespace bifrost
