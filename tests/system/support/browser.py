"""Drives the web console in headless Chromium."""

import base64
import os
import shutil
import socket
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from support.lab import wait_until

CHROMIUM_FLAGS = [
    "--headless",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-dev-shm-usage",
    "--disable-gpu",
    "--disable-quic",
    "--disable-sync",
    "--no-first-run",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
    "--window-size=1440,1100",
]


def start_driver(options):
    # The kernel assigns a bound port to no other process, and chromedriver may bind it as well.
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        service = Service(shutil.which("chromedriver"), port=reservation.getsockname()[1])
        return webdriver.Chrome(service=service, options=options)


class Console:
    def __init__(self, output_directory):
        self.output_directory = output_directory
        options = webdriver.ChromeOptions()
        preferences = {"download.default_directory": str(output_directory / "downloads")}
        options.add_experimental_option("prefs", preferences)
        options.binary_location = shutil.which("chromium")
        options.ignore_local_proxy_environment_variables()
        for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        self.driver = start_driver(options)
        self.driver.implicitly_wait(60)

    def sign_in(self, manager, token_file=None):
        self.driver.get(manager.api_url)
        token = Path(token_file or manager.token_file).read_text().strip()
        self.type_text("[name=token]", token + "\n")
        self.wait_for_text("nav", "Sign out")

    def type_text(self, selector, text):
        field = self.driver.find_element(By.CSS_SELECTOR, selector)
        field.clear()
        field.send_keys(text)

    def click_label(self, label):
        """Clicks the link or button whose text starts with `label`."""
        xpath = f'(//a | //button)[starts-with(., "{label}")]'
        self.driver.find_element(By.XPATH, xpath).click()

    def submit_dialog(self):
        self.confirm_dialog()
        wait_until(lambda: not self.read_texts("dialog"), description="closed dialog")

    def confirm_dialog(self):
        self.click_element("dialog .primary:enabled")

    def click_element(self, selector):
        self.driver.find_element(By.CSS_SELECTOR, selector).click()

    def download_file(self, label):
        """Clicks the button and returns the content of the file that it saves."""
        self.click_label(label)
        directory = self.output_directory / "downloads"
        (path,) = wait_until(
            lambda: [path for path in directory.glob("[!.]*") if path.suffix != ".crdownload"]
        )
        content = wait_until(path.read_text)
        path.unlink()
        return content

    def save_screenshot(self, name):
        """Saves the whole page in the output directory, for a person to look at."""
        options = {"captureBeyondViewport": True}
        image = self.driver.execute_cdp_cmd("Page.captureScreenshot", options)["data"]
        (self.output_directory / f"{name}.png").write_bytes(base64.b64decode(image))

    def emulate_phone(self):
        metrics = {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def list_clipped_texts(self, selector):
        """Returns the text of each element that extends beyond the sides of a phone's screen."""
        script = """return [...document.querySelectorAll(arguments[0])].filter((element) => {
            const box = element.getBoundingClientRect();
            return box.left < 0 || box.right > 390;
        }).map((element) => element.textContent)"""
        return self.driver.execute_script(script, selector)

    def read_texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)"
        return self.driver.execute_script(script, selector)

    def wait_for_text(self, selector, expected):
        wait_until(
            lambda: any(expected in text for text in self.read_texts(selector)),
            description=f"{expected!r} in {selector}",
        )

    def list_script_errors(self):
        """Returns exceptions and content security policy violations."""
        return [entry for entry in self.driver.get_log("browser") if entry["source"] != "network"]
