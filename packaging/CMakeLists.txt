# Installs everything but the programs, and defines the Debian package.
configure_file(install_generated.cmake.in install_generated.cmake @ONLY)
install(SCRIPT ${CMAKE_CURRENT_BINARY_DIR}/install_generated.cmake)

install(FILES systemd/run-bifrost-bpf.mount DESTINATION lib/systemd/system)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME bifrost.conf)
install(FILES systemd/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME bifrost.conf)
install(DIRECTORY examples DESTINATION ${CMAKE_INSTALL_DATADIR}/bifrost USE_SOURCE_PERMISSIONS)
install(DIRECTORY ../docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ../README.md ../CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ../LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Bifrost developers <maintainers@bifrost.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "cooperative traceback and rate limiting of spoofed floods")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Networks in an alliance record digests of the packets that they forward. When
one is flooded, Bifrost finds the links where the flood enters the alliance and
places rate limits there that expire unless renewed.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "systemd | systemd-standalone-sysusers, systemd | systemd-standalone-tmpfiles")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "ethtool, sqlite3")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "nftables, tcpdump")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
