"""The expected graph, computed only from the mutations that were sent."""

import json
import random
import uuid

START_TIME_MS = 1_700_000_000_000
HUB = {"label": "merchant", "key": "hub"}
# Its edges can expire at any time, so comparisons leave them out.
EXPIRING_LABEL = "session"
UNUSUAL_VALUES = [
    *(0, -1, 2**63 - 1, -(2**63), 2**53 + 1),
    *(0.0, -0.0, 1.0, 0.1, 5e-324, 1.7976931348623157e308),
    *(True, False, "", " ", "NULL", "12.0", 'a\n"b"\\\u0000', "ключ 😀", "x" * 70_000),
    *([], [1, 2], ["a", 1, 0.5, True], [1.0]),
]
# A CSV import refuses most of these keys, but an export that holds them must still be imported.
UNUSUAL_KEYS = ["NA", "NULL", "12.0", "4.1E+15", "4000****1234", "REDACTED", " ", "-", "Total", "\ufffd", "k" * 1024]


def get_vertex_id(vertex):
    return vertex["label"], vertex["key"]


def get_edge_id(edge):
    return get_vertex_id(edge["source"]), edge["label"], get_vertex_id(edge["target"]), edge.get("key", "")


def encode_properties(properties):
    """JSON text tells 1, 1.0 and true apart, and 0.0 from -0.0, which equality in Python does not."""
    return json.dumps(properties or {}, sort_keys=True)


class GraphModel:
    def __init__(self):
        self.vertices = {}
        self.edges = {}

    def apply_mutation(self, mutation):
        [(kind, fields)] = mutation.items()
        if kind == "put_vertex":
            vertex_id = get_vertex_id(fields["vertex"])
            self.vertices[vertex_id] = _merge_properties(self.vertices.get(vertex_id, {}), fields)
        elif kind == "put_edge":
            edge_id = get_edge_id(fields)
            timestamp_ms, properties = self.edges.get(edge_id, (None, {}))
            self.edges[edge_id] = fields.get("timestamp_ms", timestamp_ms), _merge_properties(properties, fields)
            self.vertices.setdefault(edge_id[0], {})
            self.vertices.setdefault(edge_id[2], {})
        elif kind == "delete_edge":
            self.edges.pop(get_edge_id(fields), None)
        else:
            vertex_id = get_vertex_id(fields["vertex"])
            self.vertices.pop(vertex_id, None)
            for edge_id in [edge_id for edge_id in self.edges if vertex_id in (edge_id[0], edge_id[2])]:
                del self.edges[edge_id]

    def encode_elements(self):
        vertices = {vertex_id: encode_properties(properties) for vertex_id, properties in self.vertices.items()}
        return vertices | {
            edge_id: (timestamp_ms, encode_properties(properties))
            for edge_id, (timestamp_ms, properties) in self.edges.items()
            if edge_id[1] != EXPIRING_LABEL
        }


def _merge_properties(stored_properties, fields):
    properties = ({} if fields.get("replace") else stored_properties) | fields.get("properties", {})
    for name, increment in fields.get("increments", {}).items():
        properties[name] = properties.get(name, 0) + increment
    return {name: value for name, value in properties.items() if value is not None}


def read_export(file):
    model = GraphModel()
    with open(file) as lines:
        for line in map(json.loads, lines):
            if "put_vertex" in line or "put_edge" in line:
                model.apply_mutation(line)
    return model.encode_elements()


def replay_changes(changes, edge_half):
    """Returns the elements that a consumer has after `changes`, with the edges of OUT_EDGE or IN_EDGE."""
    elements = {}
    for change in changes:
        action, kind = change["operation"].split("_", 1)
        if kind == "VERTEX":
            element_id, value = get_vertex_id(change["vertex"]), encode_properties(change["after"])
        elif kind == edge_half and change["edge"]["label"] != EXPIRING_LABEL:
            element_id = get_edge_id(change["edge"])
            value = change["edge"]["timestamp_ms"], encode_properties(change["after"])
        else:
            continue
        if action == "PUT":
            elements[element_id] = value
        else:
            del elements[element_id]
    return elements


class MutationGenerator:
    def __init__(self, account_count):
        self._random = random.Random(4)
        self.accounts = [{"label": "account", "key": self._create_key(index)} for index in range(account_count)]
        self._edges = []
        self._edge_count = 0

    def _create_key(self, index):
        random_uuid = str(uuid.UUID(int=self._random.getrandbits(128), version=4))
        keys = [
            random_uuid,
            random_uuid.upper(),
            f"{index:016x}",
            f"pi_X{index}",
            f"u{index}@example.com",
            f"ключ-{index}",
        ]
        return keys[index % len(keys)]

    def choose_account(self):
        return self.accounts[int(len(self.accounts) * self._random.random() ** 2)]

    def create_vertices(self):
        for index, account in enumerate(self.accounts):
            properties = {"risk": index % 100, "email": f"u{index}@example.com", "score": index / 8}
            properties |= {"is_open": index % 2 == 0, "tags": [f"t{index % 7}"]}
            yield {"put_vertex": {"vertex": account, "properties": properties}}

    def create_unusual_elements(self, phase):
        for index, value in enumerate(UNUSUAL_VALUES):
            vertex = {"label": "A;B", "key": UNUSUAL_KEYS[index % len(UNUSUAL_KEYS)]}
            properties = {f"{phase}_{index}": value, "key": index, "timestamp_ms": "text"}
            yield {"put_vertex": {"vertex": vertex, "properties": properties}}
            edge = {
                "source": vertex,
                "label": "unusual",
                "target": vertex if index % 2 else HUB,
                "key": f"{phase}{index}",
            }
            yield {"put_edge": edge | {"timestamp_ms": index, "properties": {"value": value}}}

    def create_edges(self, edge_count):
        for _ in range(edge_count):
            self._edge_count += 1
            is_payment = self._edge_count % 10 == 0
            edge = {
                "source": self.choose_account(),
                "label": "paid" if is_payment else "transfer",
                "target": HUB if is_payment else self.choose_account(),
                "key": self._create_key(self._edge_count),
            }
            self._edges.append(edge)
            properties = {"amount": self._random.randrange(100_000), "currency": "EUR"}
            yield {"put_edge": edge | {"timestamp_ms": START_TIME_MS + self._edge_count // 3, "properties": properties}}

    def create_updates(self, update_count):
        for index in range(update_count):
            edge = self._edges.pop(self._random.randrange(len(self._edges)))
            if index % 2:
                yield {"delete_edge": edge | {"erase": index % 4 == 1}}
            else:
                yield {"put_edge": edge | {"timestamp_ms": START_TIME_MS + index, "increments": {"amount": 1}}}
            yield {
                "put_vertex": {"vertex": self.choose_account(), "properties": {"tags": None}, "increments": {"risk": 1}}
            }

    def create_vertex_delete(self, erase):
        vertex = self.accounts.pop(self._random.randrange(10, 200))
        return {"delete_vertex": {"vertex": vertex, "erase": erase}}
