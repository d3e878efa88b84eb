"""Reads and changes the settings that all nodes share."""

from efface.api import schemas as s
from efface.base.config import shared
from efface.base.config.settings import PLACE_KEYS, ConfigError, Settings
from efface.base.errors import Refused, Unavailable
from efface.cluster.control import commands as c
from efface.server.front import Front


class Configuring(Front):
    def get_settings(self) -> s.Settings:
        return {name: getattr(self.env.settings, name) for name in sorted(shared.SHARED)}

    async def put_settings(self, grant: s.Grant, request: s.Settings) -> s.Settings:
        for name in request:
            if name in Settings.__struct_fields__ and name not in shared.SHARED:
                raise Refused(400, "bad_setting", f"{name} belongs to each node: set it in that node's node.toml")
        try:
            values = shared.parsed(request)
        except ConfigError as error:
            raise Refused(400, "bad_setting", str(error)) from None
        for name in values.keys() - shared.CHANGEABLE:
            if values[name] != getattr(self.env.settings, name):
                how = "changes only by `efface snapshot move`" if name in PLACE_KEYS else "is fixed for this cluster"
                raise Refused(409, "fixed_setting", f"{name} {how}")
        values, settings = {name: values[name] for name in shared.CHANGEABLE if name in values}, self.state.settings
        if values:
            await self.decide(c.ChangeSettings(settings.changed_at, values, grant.id))
        if not values.items() <= settings.values.items():
            raise Unavailable("another change of the settings came between")
        return self.get_settings()
