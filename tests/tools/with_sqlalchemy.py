"""SQLAlchemy's ORM, with two migrations that Alembic generates. Usage: with_sqlalchemy.py URL DRIVER"""

import datetime
import decimal
import pathlib
import sys
import uuid

import sqlalchemy as sa
from alembic import command, config
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql

engine = sa.create_engine(sys.argv[1].replace("postgresql:", f"postgresql+{sys.argv[2]}:", 1))


def models(version):
    class Base(orm.DeclarativeBase):
        pass

    class User(Base):
        __tablename__ = "user_account"
        id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
        name: orm.Mapped[str] = orm.mapped_column(sa.String(30 if version == 1 else 60), unique=True)
        created: orm.Mapped[datetime.datetime] = orm.mapped_column(sa.DateTime(timezone=True), server_default=sa.func.now())
        token: orm.Mapped[uuid.UUID] = orm.mapped_column(default=uuid.uuid4)
        profile: orm.Mapped[dict | None] = orm.mapped_column(postgresql.JSONB)
        addresses: orm.Mapped[list["Address"]] = orm.relationship(back_populates="user", cascade="all, delete-orphan")
        if version == 1:
            fullname: orm.Mapped[str | None]
            fax: orm.Mapped[str | None]
        else:
            full_name: orm.Mapped[str | None]
            active: orm.Mapped[bool] = orm.mapped_column(server_default=sa.true(), index=True)

    class Address(Base):
        __tablename__ = "address"
        __table_args__ = (sa.CheckConstraint("postage >= 0", name="postage_is_not_negative"),)
        id: orm.Mapped[int] = orm.mapped_column(sa.BigInteger, sa.Identity(), primary_key=True)
        email: orm.Mapped[str] = orm.mapped_column(index=True)
        postage: orm.Mapped[decimal.Decimal] = orm.mapped_column(sa.Numeric(6, 2), server_default="0")
        user_id: orm.Mapped[int] = orm.mapped_column(sa.ForeignKey("user_account.id", ondelete="CASCADE"))
        user: orm.Mapped[User] = orm.relationship(back_populates="addresses")

    return Base, User, Address


def migrate(base, message, review=lambda script: script):
    settings.attributes["metadata"] = base.metadata
    script = pathlib.Path(command.revision(settings, message, autogenerate=True).path)
    script.write_text(review(script.read_text()))
    command.upgrade(settings, "head")
    command.check(settings)  # Fails unless the schema that it reads back is that of the models.


def as_rename(script):
    """Alembic takes a rename for a new column and a dropped one, and leaves it to the developer to say otherwise."""
    lines = [line for line in script.splitlines() if "'full_name'" not in line]
    rename = "op.alter_column('user_account', 'fullname', new_column_name='full_name')"
    return "\n".join(lines).replace("op.drop_column('user_account', 'fullname')", rename)


settings = config.Config("alembic.ini")
command.init(settings, "migrations")
settings = config.Config("alembic.ini")
settings.set_main_option("sqlalchemy.url", engine.url.render_as_string(hide_password=False).replace("%", "%%"))
environment = pathlib.Path("migrations/env.py")
environment.write_text(environment.read_text().replace("metadata = None", "metadata = config.attributes['metadata']"))

Base, User, Address = models(1)
migrate(Base, "first")
with orm.Session(engine) as session:
    sandy = User(name="sandy", fullname="Sandy Cheeks", profile={"tags": ["squirrel"], "age": 7})
    sandy.addresses = [Address(email="sandy@example.org"), Address(email="sandy@example.com", postage=1.5)]
    session.add_all([User(name="bob", addresses=[Address(email="bob@example.org")]), sandy, User(name="patrick")])
    session.commit()

    session.add(User(name="gary"))
    for wrong in [User(name="sandy"), Address(email="nobody@example.org", user_id=999)]:
        try:
            with session.begin_nested():
                session.add(wrong)
            raise AssertionError("a constraint was not checked")
        except sa.exc.IntegrityError:
            pass
    session.commit()

    counts = sa.select(User.name, sa.func.count(Address.id)).outerjoin(Address).group_by(User.id).order_by(User.name)
    assert session.execute(counts).all() == [("bob", 1), ("gary", 0), ("patrick", 0), ("sandy", 2)]
    loaded = sa.select(User).options(orm.joinedload(User.addresses)).where(User.profile["age"].as_integer() == 7).limit(1)
    assert len(session.scalars(loaded).unique().one().addresses) == 2
    assert session.scalars(sa.select(User.name).where(User.profile.contains({"tags": ["squirrel"]}))).all() == ["sandy"]
    upsert = postgresql.insert(User).values(name="gary", token=uuid.uuid4())
    session.execute(upsert.on_conflict_do_update(index_elements=["name"], set_={"fullname": "Gary the Snail"}))
    session.execute(sa.delete(User).where(User.name.regexp_match("^b")))
    session.commit()
    assert session.scalar(sa.select(sa.func.count()).select_from(Address)) == 2

Base, User, Address = models(2)
migrate(Base, "second", as_rename)
with orm.Session(engine) as session:
    found = session.execute(sa.select(User.full_name, User.active).order_by(User.name)).all()
    assert found == [("Gary the Snail", True), (None, True), ("Sandy Cheeks", True)], found

inspector = sa.inspect(engine)
assert sorted(inspector.get_table_names()) == ["address", "alembic_version", "user_account"]
columns = [(column["name"], str(column["type"])) for column in inspector.get_columns("user_account")]
assert columns == [
    ("id", "INTEGER"), ("name", "VARCHAR(60)"), ("created", "TIMESTAMP"), ("token", "UUID"), ("profile", "JSONB"),
    ("full_name", "VARCHAR"), ("active", "BOOLEAN"),
], columns
assert inspector.get_columns("user_account")[0]["autoincrement"] and inspector.get_columns("address")[0]["identity"]
assert inspector.get_pk_constraint("address")["constrained_columns"] == ["id"]
[key] = inspector.get_foreign_keys("address")
assert (key["referred_table"], key["referred_columns"], key["options"]) == ("user_account", ["id"], {"ondelete": "CASCADE"})
assert [unique["column_names"] for unique in inspector.get_unique_constraints("user_account")] == [["name"]]
assert [check["name"] for check in inspector.get_check_constraints("address")] == ["postage_is_not_negative"]
assert [index["column_names"] for index in inspector.get_indexes("address")] == [["email"]]
assert "public" in inspector.get_schema_names() and inspector.get_view_names() == []
assert sorted(inspector.get_sequence_names()) == ["address_id_seq", "user_account_id_seq"]
reflected = sa.MetaData()
reflected.reflect(engine)
reflected.drop_all(engine)
assert sa.inspect(engine).get_table_names() == []
