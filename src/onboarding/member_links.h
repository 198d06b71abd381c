// Adds and removes a member's links. Repeating either operation changes nothing.
#pragma once

#include "onboarding/member_setup.h"

namespace bifrost {

// Adds the link to the managers' and the enforcer's configuration and its peers to the member
// file, and creates its probe's configuration and certificate. Fails if a link of that name has
// other settings.
Result<FileChanges> add_link(const std::filesystem::path& directory, LinkSetup setup);

// Undoes add_link(), and revokes the certificate of the link's own probe.
Result<FileChanges> remove_link(const std::filesystem::path& directory, const LinkId& link);

}  // namespace bifrost
