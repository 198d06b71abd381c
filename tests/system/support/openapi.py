"""Checks responses against docs/openapi.yaml."""

import json

import jsonschema
import yaml

from support.lab import REPOSITORY

OPENAPI_TEXT = (REPOSITORY / "docs/openapi.yaml").read_text()


def forbid_undocumented_fields(node):
    return {"additionalProperties": False, **node} if "properties" in node else node


OPENAPI = json.loads(
    json.dumps(yaml.safe_load(OPENAPI_TEXT)), object_hook=forbid_undocumented_fields
)
OPERATIONS = {
    (method.upper(), path): operation
    for path, item in OPENAPI["paths"].items()
    for method, operation in item.items()
    if method != "parameters"
}


class CheckedClient:
    """Validates each response against the OpenAPI file and records the operations called."""

    def __init__(self, token=None):
        self.token = token
        self.called_operations = set()
        self.resolver = jsonschema.RefResolver.from_schema(OPENAPI)

    def call(self, manager, method, path, body=None, query="", status=200, **parameters):
        response = manager.request(method, path.format(**parameters) + query, body, self.token)
        assert response.status == status, response.text
        self.called_operations.add((method, path))
        expected = OPERATIONS[method, path]["responses"][str(status) if status < 300 else "default"]
        if "$ref" in expected:
            _, expected = self.resolver.resolve(expected["$ref"])
        content_type = response.headers.get_content_type()
        value = response.body if content_type == "application/json" else response.text
        schema = expected["content"][content_type]["schema"]
        jsonschema.validate(value, schema, jsonschema.Draft202012Validator, resolver=self.resolver)
        return value


def assert_error(response, status, code, cause=""):
    assert (response.status, response.body["error"]["code"]) == (status, code), response.text
    assert cause in response.body["error"]["message"]
